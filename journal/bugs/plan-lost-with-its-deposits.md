# A plan of networks was lost together with its deposits

This is fixed as far as any copy survives. With no copy left, additions are lost, but nothing that was removed or switched off comes back.

The simulator restored a region whose trustees had lost their copies too. A network that had got 201 was gone, and so was every other change to the
project's plan since the backup, even a rule's removal. There were three causes.

| Cause | Fix |
|---|---|
| With too few deposits to prove one the latest, the region ignored them all. | It reads the fullest that is left, and takes each plan whose digest the directory has. |
| It took a site's copy only if that had the latest digest. | The directory also keeps the 16 digests before. From a still older copy, the region takes the rules that are still marked, and that site's own networks. |
| Nothing said what the lost changes had removed. | The directory has an 8-byte mark for each item, and for each switch that is on. Whatever has no mark goes. |

The 16 digests were the first fix, and were not enough. After 17 changes during a cut, the region forgot a network that the cut site's servers were on.

Marks cost about 8 kB at every site for a project with 1,000 rules. One digest for each group would be smaller, but a mismatch would then close the
whole group, and cut off servers whose other rules were right. Marks are used only after deposits are lost. Otherwise the directory can be ahead
by a change that got 504, and half of that change would be made.

What is left is a limit. An item that only the region and its trustees stored cannot be worked out from its mark. Only putting every plan at every site would keep it.
