"""Who is where, and how processes call each other."""
