"""API workers: processes that answer the clients of a busy node, and hold no replica."""
