resource "openstack_blockstorage_volume_v3" "data" {
  name              = "tofu-data"
  size              = 2
  availability_zone = "site-002"
  metadata          = { role = "database" }
}

data "openstack_images_image_v2" "root" { name = var.image }

resource "openstack_compute_instance_v2" "database" {
  name              = "tofu-database"
  flavor_name       = var.flavor
  availability_zone = "site-002"

  block_device {
    uuid                  = data.openstack_images_image_v2.root.id
    source_type           = "image"
    destination_type      = "volume"
    volume_size           = 3
    volume_type           = "Default"
    boot_index            = 0
    delete_on_termination = true
  }
}

resource "openstack_compute_volume_attach_v2" "data" {
  instance_id = openstack_compute_instance_v2.database.id
  volume_id   = openstack_blockstorage_volume_v3.data.id
}
