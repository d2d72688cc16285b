# The last site with an image's data could be retired without a word

**Fixed.** `skerry site retire` first has other sites take the site's images, and refuses if it may be the last to have anything (`node/repair/last_copies.py`).

In `fleet` seed 13 on a branch, an image had two keepers. The first was retired at 34.0 s. The second was cut 0.3 s later, before a third site had the file, and was retired at 45.3 s.
The confirmed image was gone, and neither command had said so.

**Cause.** A retirement bars a site for ever, but never looked at what the site kept. A new keeper was chosen only afterwards, and was the nearest site, whether or not that one was alive.
The simulator destroys a site before it retires it, so the first reaction was to excuse the loss as that of two sites. But a real site may only be cut or switched off, with sound disks, and then the retirement is what loses the data.

| Option | Verdict |
|---|---|
| The site hands its data over. | It cannot, as only a silent site may be retired. |
| Refuse unless the record names another live keeper. | That keeper may be dead too, or may have yet to get the file. |
| Retire, and then wait for the new copy. | The first site is barred while one copy exists, though its disks may be whole. |
| Ask the other sites' disks, add keepers that answer and have room, wait for two copies, and then retire. | **Chosen.** |

If no third site can take the file, or the image's region cannot record a new keeper, one copy elsewhere is enough. A region that is restoring may await this very retirement.
The next retirement checks again. [That now needs the operator's word](image-with-one-copy.md).

## What else a site can be the last to have

| Data | Rule |
|---|---|
| Confirmed changes of a region that is down or restoring | A restore asks no retired site, so a retirement acted as a silent `--give-up`. It is now refused unless the groups that answer must have every such change. That also makes the list of images complete. |
| A trustee's deposit | The region replaces a silent trustee within 20 s. One that went back recounts from the sites. Not changed. |
| Its own servers, ports, addresses and usage | They are the site's, and the command says that they go with it. |

**Tests.** `tests/operations/test_last_copies.py`. The simulator's operator gives up an image only when the refusal names it and no disk that is left has it, and the checker excuses no other.
