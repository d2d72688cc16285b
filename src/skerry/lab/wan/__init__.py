"""The network between sites: delay, loss and cuts, outside the nodes and without root."""
