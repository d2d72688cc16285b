# `openstack role remove` exited with 0 though the access stayed

**Found by** a model, testing with stock clients.

**How it showed.** At a cut site, or for somebody who is no admin, the command printed nothing and exited with 0. Skerry had
refused, and the user kept the role.

**Cause.** openstacksdk 4.27.0 ignores the status of these calls, whatever it is, so no choice of status helps. A scan of its
identity, compute and image code for changes whose reply is not checked found the same in `role add`, and in `image set
--deactivate` and `--activate`. All three showed on a lab. The scan also named the upload and import of image data, which Skerry
does not store, and which were left alone.

**Fix.** `api/unread_refusals.py`. That client alone, known by its `User-Agent`, gets such a refusal as a 303 to an address like
`skerry:503+Cannot+reach...`. It has no way to follow that, so it raises an error which quotes it. The audit trail and the metrics
keep the true status.

| not taken | why |
|---|---|
| Close the connection, or cut the reply short | The reason is lost, and a proxy turns it into a 502, which is ignored again. |
| Refuse the look-ups that come first | They are right, and a cut site must go on answering them. |

**Cost.** A program that sends these calls through the SDK's raw `put` or `delete` gets an exception where it got a status, and the
SDK's own retries on 503 do not apply to them. A 401 is left as it is, since the client answers it by logging in again.

**Tests.** `tests/api/identity/test_keystone.py`, and with the real client `compatibility/clients/test_openstack_command.py`.
