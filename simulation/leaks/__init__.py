"""Whether anything in a process grows with the work that it has done."""
