"""Horizon and Heat use python-glanceclient, which checks each answer against the API's schemas."""

import io

import glanceclient
import pytest


@pytest.fixture
def glance(lab):
    return glanceclient.Client("2", session=lab.connect("demo", "site-001").session)


def test_an_image_fits_the_schema_before_and_after_its_upload(glance):
    data = bytes(range(256)) * 4096
    image = glance.images.create(name="checked", disk_format="raw", container_format="bare")
    glance.images.upload(image.id, io.BytesIO(data), len(data))
    image = glance.images.update(image.id, os_distro="debian")
    glance.images.model(**image)
    assert (image.status, image.size) == ("active", len(data))
    assert b"".join(glance.images.data(image.id)) == data
    glance.images.delete(image.id)


def test_each_kind_of_resource_has_metadata_definitions(glance):
    for kind in ("Nova::Aggregate", "Nova::Flavor", "Nova::Server", "Glance::Image"):
        (found,) = glance.metadefs_namespace.list(filters={"resource_types": [f"OS::{kind}"]})
        assert glance.metadefs_namespace.get(found.namespace).properties
