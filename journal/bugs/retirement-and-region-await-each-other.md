# A retirement and a region await each other

**Still open in the product.** It costs time and a flag, and no data. Found by `fleet` 2800.

A trustee died for good. Its region then lost power while three other trustees held sealed copies that named no set, and a fourth had an older copy.
So the region needed every site to answer or be retired before its directory served. But the dead site kept five images, each with one other copy,
and `skerry site retire` refuses until their home has named a second keeper. Before the [directory moved to the trustees](../design/directory-at-the-trustees.md), it did not wait for them.

`--give-up-data`, which the refusal names, ends the wait. In that seed the retirement ended within 4 s, and every image could then be read everywhere.
The simulated operator did not follow that advice, and repeated the plain command for 56 s.

## The check

The operator now gives the flag for this refusal only if the home of every named image is restoring, and its search for deposits awaits that site alone.
No image is excused, and the time limit is the same. This has had no second reader.

## What is left

- The refusal now names the region that is restoring, but leaves it to the doctor to say whom that awaits.
- The flag is wider than the need, as it would also give up an image with no copy. The command could retire first and have the copy made afterwards.
- Or a copy could name the set that it last counted for, so that the region salvages with one site silent. That needs the model first.
