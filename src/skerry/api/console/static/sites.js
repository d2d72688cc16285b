// The fleet's sites, and the map that shows each as a tile in its region's panel.

import { div } from "./parts.js";
import { get } from "./session.js";

// Beyond this many sites the tiles shrink, so that the fleet still fits a screen.
const MAX_LARGE_TILES = 60;
const MAX_NAME_SHOWN = 10;

export const shortName = (name) => name.replace(/^site-/, "");
export const nearestSites = async () => (await get("/fleet/v1/sites")).sites;

// `panels` is told whether the tiles must be small.
export function siteMap(names, panels) {
  const isDense = names.length > MAX_LARGE_TILES;
  const map = div(isDense ? "regions dense" : "regions", panels(isDense));
  const longest = Math.max(...names.map((name) => shortName(name).length));
  map.style.setProperty("--name-length", Math.min(longest, MAX_NAME_SHOWN));
  return map;
}
