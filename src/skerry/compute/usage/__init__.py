"""Usage for billing. Each site keeps its own, in the transactions that resize and delete servers.

A report asks every site (journal/design/usage.md).
"""
