# The audit entry after the reply

A launch's or a delete's receipt has all of its audit entry but the timing, so its reply waits for no thread.
