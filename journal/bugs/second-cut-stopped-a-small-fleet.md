# A second cut stopped the region of a small fleet

**Fixed.** A region that reaches exactly three of its candidates makes them its trustees, beside one vacant seat. Two must then store a change, and all three must
show their copies. Any two that stored are therefore both heard, so one may still be [stolen](stolen-trustee-forges-its-copy.md).

**How it showed.** `skerry lab chaos` adds a fourth site to a lab of three, and keeps it cut. Once three trustees had to store each change, five real runs broke
"a site with a majority keeps serving": while another site was cut, the two healthy ones could claim no key and get no new rights.

**Cause.** The cut site kept its seat, as there was nobody to replace it. So the region needed every one of the other three, for as long as that cut lasted.

## Options

The first and the last were built.

| Option | Verdict |
|---|---|
| Name the silent trustees in each refusal | It helps an operator, but the healthy sites still cannot launch. The run still failed, on a refusal for lack of rights. |
| Let two of four store, and three show | One cut site and one thief could undo a confirmed change again. |
| Shrink the set to an ordinary one of three | A restore would go on with two copies, of which only the thief's may have had the change. |
| **Three trustees and a vacant seat** | A restore needs the same three sites as it did while the silent one had the seat. |

## Costs and limits

The set changes by the usual steps, so three of the old one must hear that it has ended. Two sites of four that are cut together still stop the region's decisions.
The leader reviews the set as soon as it needs every trustee that still answers. That takes about 9 s from the first write that a site misses, or up to 26 s with no writes.

A site that returns has no seat until the next review, which comes every 5 s while one is vacant. A region that goes back before then needs the other three.
`verification/recovery/deposits.pml` does not model a vacant seat.

I first suspected slow elections on a crowded machine, since the refusals said that a node did not lead its group. That was only the last hedge's answer.
