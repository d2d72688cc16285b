# A server that loses its disk does not return to a copy that was set aside

**Open,** with no test, as any change of the source can move the seed. Found by a model, running `python -m simulation --scenario guests --seeds 105` at `7e486a45`, which breaks "no live disk is disowned".

**How it showed.** A server migrated, and its site was restored with the new host fenced, so it went on from its old disk. The fenced host returned, and its copy was stopped and set aside.
The old disk was then wiped. The server read as `ERROR`, with "Rebuild or delete it", though the other copy was still there. Nothing was erased.

**Cause,** by reading. A server returns only to a copy in its `left_on`, and one that is set aside after a restore is not listed there. No fix has been tried.
