"""What one node of each kind costs as its fleet grows."""
