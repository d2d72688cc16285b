from tests.operations.rights.callers import OWN_AGENT

RIGHTS = {"agent.filters": OWN_AGENT, "agent.wants": OWN_AGENT}
