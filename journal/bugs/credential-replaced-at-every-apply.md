# OpenTofu replaced an application credential at every apply

**Found by** a model, testing with stock clients.

**How it showed.** With `roles = ["member"]`, every plan said that the credential must be replaced, so each apply ended the secret
that was in use.

**Cause.** Only the strongest role was stored, and the reply listed it with those that it implies. The provider compares that list
with its own, and cannot change it in place.

**Fix.** The record keeps the roles as they were named, and the reply shows those. What the credential may do is unchanged.

**Cost.** One more field. A credential that 0.5.0 made still shows the implied roles, so it is replaced one last time.

**Tests.** `tests/api/identity/test_keystone.py`, and with the real client `compatibility/clients/test_opentofu.py`.
