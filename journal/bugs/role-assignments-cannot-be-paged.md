# openstacksdk could not page role assignments or services

**Found by** a model, reading the code, and shown with openstacksdk 4.27.0.

**How it showed.** `identity.role_assignments(limit=N)` raised "Endless pagination loop detected" after its first page, even if that held every row.

**Cause.** The client does not read Keystone's `links.next`. It goes on from its last row's `id`, and an assignment had none.

**Fix.** Each assignment has an `id`, which is its marker. Keystone's have none.

A model that tested stock clients met the same error in `compute.services(limit=N)`, after each row had come twice. That list ignored its marker, and now goes on from it. It still ignores the limit, as in Nova.

**Tests.** `test_a_list_can_be_paged_by_the_id_of_its_last_row` in `tests/api/identity/test_long_lists.py`, the last in `tests/api/test_stock_client_traps.py`, and the last two in `compatibility/clients/test_openstacksdk.py`.
