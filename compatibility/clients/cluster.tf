# test_opentofu.py puts the head of shop.tf before this.

data "openstack_networking_network_v2" "public" {
  external = true
}

resource "openstack_networking_network_v2" "cluster" {
  name                    = "cluster"
  availability_zone_hints = ["site-002"]
}

resource "openstack_networking_subnet_v2" "nodes" {
  network_id      = openstack_networking_network_v2.cluster.id
  cidr            = "192.168.10.0/24"
  dns_nameservers = ["192.0.2.53"]
}

resource "openstack_networking_router_v2" "out" {
  name                = "cluster"
  external_network_id = data.openstack_networking_network_v2.public.id
}

resource "openstack_networking_router_interface_v2" "nodes" {
  router_id = openstack_networking_router_v2.out.id
  subnet_id = openstack_networking_subnet_v2.nodes.id
}

resource "openstack_networking_secgroup_v2" "nodes" {
  name = "nodes"
  tags = ["cluster"]
}

resource "openstack_networking_secgroup_rule_v2" "ssh" {
  security_group_id = openstack_networking_secgroup_v2.nodes.id
  direction         = "ingress"
  ethertype         = "IPv4"
  protocol          = "tcp"
  port_range_min    = 22
  port_range_max    = 22
  remote_ip_prefix  = "0.0.0.0/0"
}

resource "openstack_networking_secgroup_rule_v2" "each_other" {
  security_group_id = openstack_networking_secgroup_v2.nodes.id
  direction         = "ingress"
  ethertype         = "IPv4"
  remote_group_id   = openstack_networking_secgroup_v2.nodes.id
}

resource "openstack_networking_port_v2" "node" {
  count              = 3
  name               = "node-${count.index}"
  network_id         = openstack_networking_network_v2.cluster.id
  security_group_ids = [openstack_networking_secgroup_v2.nodes.id]
  tags               = ["cluster"]
  value_specs        = count.index == 2 ? { availability_zone_hints = "site-003" } : {}

  fixed_ip { subnet_id = openstack_networking_subnet_v2.nodes.id }
  allowed_address_pairs { ip_address = "10.233.64.0/18" }
}

resource "openstack_compute_instance_v2" "node" {
  count       = 3
  name        = "node-${count.index}"
  image_name  = var.image
  flavor_name = var.flavor

  # Its port was made with no site, and follows it.
  availability_zone = count.index == 1 ? "site-001" : null

  network { port = openstack_networking_port_v2.node[count.index].id }
}

resource "openstack_networking_floatingip_v2" "door" {
  pool       = data.openstack_networking_network_v2.public.name
  port_id    = openstack_networking_port_v2.node[0].id
  depends_on = [openstack_networking_router_interface_v2.nodes]
}

output "id" { value = openstack_compute_instance_v2.node[0].id }
output "address" { value = openstack_networking_floatingip_v2.door.address }
output "far_zone" { value = openstack_compute_instance_v2.node[2].availability_zone }
