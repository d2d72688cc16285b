# Parties

The launches and deletes that leave a node together are one write, with one call, request id and log entry.
