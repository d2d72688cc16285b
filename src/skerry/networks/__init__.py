"""Projects' security groups, networks and routers: their home, and their way to the sites."""
