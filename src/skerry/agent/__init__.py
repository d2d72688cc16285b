"""The process beside the hypervisors, which makes them match their claims."""
