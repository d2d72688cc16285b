# Ports that a restore brought back were not counted

**Fix.** A site says what it uses whenever it speaks to a project's region. If that is more than its allowance, the region
raises the allowance and has every site ask again. It does so only at a site that has returned some allowance.

**How it showed.** With a limit of 4, a project deleted four ports after their site's backup, and made one at another site. The
restore brought the four back. The other site then made three more, which gave 8.

**What stays.** Only its site stores a port or floating address that no server has, so a restore cannot tell that one was made or
deleted since the backup. A lost one's address and quota are free again exactly once. One that comes back can leave its project
past the limit, and other sites can spend what they hold until they hear of it. A stolen site that once had a project's allowance
can overstate its use, and so block that project's new ports until it is retired.

**Tests.** `tests/networks/test_free_ports_in_a_restore.py`.
