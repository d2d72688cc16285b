"""What an operator's commands do: creating a fleet, enrolling its machines and repairing it."""
