# Healthy index nodes refused polls while most sites were out

**Found by** the chaos check, with seed 820001 on four sites and one that was cut throughout.

**How it showed.** One more site was cut, and a third had no majority for 2.9 s. A healthy site's poll got 503, though three index nodes were in touch with each other.

**Cause.** An index node that heard under half of the sites took itself for the one that was cut off.

**Fix.** It does so only while too few of its peers have answered a comparison since those sites fell silent. The witnesses are told what such a poll leaves out, as of any other.

**Cost.** If the fleet splits, the side with most witnesses and half of the index nodes answers polls, however few sites it has. After the heal, polls list the other side's servers once more.

**Test.** The last in `tests/listing/test_polls_at_a_heal.py`.
