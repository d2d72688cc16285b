"""What a fleet tells its operators: reports, metrics, the audit trail, and a diagnosis."""
