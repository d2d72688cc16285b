- name: A tenant's servers
  hosts: localhost
  gather_facts: false
  module_defaults:
    group/openstack.cloud.openstack:
      cloud: "{{ cloud }}"
  tasks:
    - name: Key pair
      openstack.cloud.keypair:
        name: ansible
        state: "{{ state }}"
        public_key: ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIDtqJ7zOtqQtYqOo0CpvDXNlMhV3HeJDpjrASKGLWdop

    - name: Server
      openstack.cloud.server:
        name: shop
        state: "{{ state }}"
        image: cirros
        flavor: c2
        availability_zone: "{{ zone or omit }}"
        key_name: ansible
        description: The shop's till
        metadata: {role: till, 地域: 北}
        tags: [edge]
        security_groups: "{{ groups_named.split() or omit }}"
        # With the default, the module reports a change whenever a server has no floating address.
        auto_ip: false

    - when: state == "present"
      block:
        - name: Stopped
          openstack.cloud.server_action: {name: shop, action: stop}

        - name: Facts
          openstack.cloud.server_info: {name: shop}
          register: facts

        - name: One server, with an address
          ansible.builtin.assert:
            that:
              - facts.servers | length == 1
              - facts.servers[0].status == "SHUTOFF"
              - facts.servers[0].addresses["site-003"] | length == 1
