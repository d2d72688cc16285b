"""A site's node: whom it asks for a page, and what it adds to the answer."""
