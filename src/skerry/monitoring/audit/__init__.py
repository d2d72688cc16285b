"""Who changed what. Each node keeps the entries of what it was asked, and searches merge them."""
