- name: A server with a volume
  hosts: localhost
  gather_facts: false
  module_defaults:
    group/openstack.cloud.openstack:
      cloud: "{{ cloud }}"
  tasks:
    - name: Server
      openstack.cloud.server:
        name: stateful
        state: "{{ state }}"
        image: cirros
        flavor: c1
        availability_zone: "{{ zone }}"
        security_groups: [default]
        auto_ip: false

    - name: Volume
      openstack.cloud.volume: {name: state, size: 2, state: "{{ state }}"}

    - name: Attached
      when: state == "present"
      openstack.cloud.server_volume: {server: stateful, volume: state}
