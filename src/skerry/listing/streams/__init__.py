"""How a copy follows its site, or another index node's copy."""
