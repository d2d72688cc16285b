"""An operator's side of repairs. Each one can be run again after it fails part-way."""
