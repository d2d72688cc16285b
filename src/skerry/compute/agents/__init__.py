"""A site's side of all that it and its agents say to each other."""
