# Reflexes

A link answers a request for a confirmation in C, with the bytes that its replica left there.
