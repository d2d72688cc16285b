# A stolen site reads the images of projects that never used it

**Open.** A model found it, reading the list of limits. 0.7.0 has it too. A fix is possible, and none has been built.

**Cause.** Every site's copy of the directory names each image's file, and a keeper serves `images.read_own` to any site's node. An evacuation needs the image long after the launch's token has ended.

**Designs that were weighed.**

| A keeper would ask for | Why that alone will not do |
|---|---|
| A grant for the project and the site, which the region records on a member's token | A project's first launch or download at a site would need its region. A first launch is promised to work while that region is lost. |
| The launch's token, which the site stores | A stolen disk would then hold live tokens. An old token also stops proving anything once its user's password changes, and the evacuation would fail. |
| A live token that the site has in memory | The leader's death between a launch and its fetch would fail the boot, and an evacuation by the site itself has no token. |

**Left to try.** The grant, with a live token accepted in its place until the region has recorded it. Launches, rebuilds, downloads, sets and staging must each ask for one, and a missed path leaves a server that cannot be evacuated.
Images from before that change, and any that was ever public or had another owner, must stay open, as nothing says which sites run them.

**Test.** `tests/images/test_stolen_site.py` is expected to fail.
