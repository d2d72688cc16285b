"""Skerry's production code on seeded time, network and disks."""
