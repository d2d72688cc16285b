"""The data of tenants' images: uploads, snapshots, copies and downloads.

An image's record is in the directory, and its file is on the disks of the nodes of a few sites.
Any other site reads it from the nearest of those (journal/design/image-data.md).
"""
