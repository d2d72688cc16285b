terraform {
  required_providers {
    # The name under which conda-forge installs it; test_opentofu.py fills in the rest.
    openstack = { source = "PROVIDER" }
  }
}

variable "flavor" { type = string }
variable "image" { type = string }

provider "openstack" {}

resource "openstack_compute_keypair_v2" "key" {
  name = "tofu"
}

resource "openstack_compute_servergroup_v2" "apart" {
  name     = "tofu"
  policies = ["anti-affinity"]
}

resource "openstack_compute_instance_v2" "shop" {
  name              = "tofu-shop"
  image_name        = var.image
  flavor_name       = var.flavor
  key_pair          = openstack_compute_keypair_v2.key.name
  availability_zone = "site-002"
  metadata          = { role = "till" }

  scheduler_hints {
    group = openstack_compute_servergroup_v2.apart.id
  }
}

output "id" { value = openstack_compute_instance_v2.shop.id }
output "address" { value = openstack_compute_instance_v2.shop.access_ip_v4 }
