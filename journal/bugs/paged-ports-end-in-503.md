# With any site cut, a list of ports that had a limit failed

**Found by** a model, testing with stock clients.

**How it showed.** `openstack port list --limit N` exited with "No such port is known", though the project had nothing at the cut site.

**Cause.** After a page with a limit and no link, openstacksdk asks once more with the last id as its marker. That empty page was refused as a search that had found nothing.

**Fix.** Only a first page is refused for being empty, as in a listing of servers.

**Test.** `test_the_page_after_the_last_port_is_empty_while_a_site_is_cut` in `tests/api/network/test_ports.py`.
