"""A plain launch, delete or report, rehearsed away from a busy leader. See `store/prepared`."""
