"""The faults, which touch only the processes of the lab that the run started."""
