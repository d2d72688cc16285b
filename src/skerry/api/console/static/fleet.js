// The whole fleet at a glance, from one request.

import {
  age, badge, banner, counted, div, el, figure, fullness, keyed, link, number, panel, percent,
  route, span, sum, toneOf, troubleTable,
} from "./parts.js";
import { get } from "./session.js";
import { shortName, siteMap } from "./sites.js";

const MAX_TROUBLES_SHOWN = 8;
const UNITS = { vcpus: "cores", ram_mb: "memory", disk_gb: "disk" };

export async function fleetPage({ all }) {
  return { load: async () => draw(await get("/fleet/v1"), Boolean(all)) };
}

function draw(fleet, showsAll) {
  const regions = siteMap(
    fleet.sites.map((site) => site.name),
    (isDense) => fleet.regions.map((region) => regionPanel(fleet, region, isDense)),
  );
  const isDense = regions.classList.contains("dense");
  const troubles = attention(fleet, showsAll);
  return [
    fleet.is_cut_off && cutOff(fleet),
    figures(fleet),
    ...(isDense && !showsAll ? [regions, troubles] : [troubles, regions]),
    el(
      "p",
      { className: "note" },
      `Seen from ${fleet.node}. A site is as full as the scarcest of its cores, memory and disk, `,
      "and a host that takes no new servers counts as full. ",
      "An age is how old its servers are in a listing made here, or else when it was last seen.",
    ),
  ];
}

function cutOff(fleet) {
  return banner(
    "warning",
    `${fleet.site} hears from no other site, and still serves its own servers. `,
    "The others may be well, and are shown as they were last seen from here.",
  );
}

function figures({ sites, bound_ms: bound }) {
  const having = (...states) => sites.filter((site) => states.includes(site.state)).length;
  const [serving, cut, down] = [having("ok", "degraded"), having("unreachable"), having("down")];
  const others = ["degraded", "down", "unknown"].filter((state) => having(state));
  const fresh = sites.filter((site) => site.listing_age_ms != null && site.listing_age_ms <= bound);
  const oldest = fresh.length ? Math.max(...fresh.map((site) => site.listing_age_ms)) : null;
  const past = sites.length - fresh.length;
  // Hosts and cores are counted only beside their servers, unless the site itself is heard.
  const listed = sites.filter((site) => site.servers != null);
  const sized = sites.filter((s) => s.room && (s.servers != null || s.state !== "unreachable"));
  const claimed = (unit) => ["used", "capacity"].map((k) => sum(sized, (s) => s.room[k][unit]));
  const [[used, cores], memory] = [claimed("vcpus"), claimed("ram_mb")];
  const without = ({ length }) =>
    length < sites.length ? `, without ${counted(sites.length - length, "site")}` : "";
  const hosts = (count) => sum(listed, (site) => site.room?.[count]);
  const lost = ["down", "fenced"].filter((state) => hosts(`hosts_${state}`));
  const losses = lost.map((state) => `, ${hosts(`hosts_${state}`)} ${state}`).join("");
  return div(
    "figures",
    figure(
      "Sites seen serving",
      `${serving} of ${sites.length}`,
      others.map((state) => `${having(state)} ${state}`).join(", ") || "none seen degraded",
      down ? "critical" : "",
    ),
    figure(
      "Out of reach",
      number(cut),
      cut ? "cut off, or without power" : "none known",
      cut ? "critical" : "",
    ),
    figure("Listing age", age(oldest), `${counted(past, "site")} past the ${bound / 1000} s bound`),
    figure(
      "Cores claimed",
      percent(used, cores),
      `of ${number(cores)}, and ${percent(...memory)} of memory${without(sized)}`,
    ),
    figure(
      "Servers",
      number(sum(sites, (site) => site.servers)),
      `on ${counted(hosts("hosts"), "host")}${losses}${without(listed)}`,
    ),
  );
}

function attention(fleet, showsAll) {
  const near = fleet.sites.filter((site) => site.name === fleet.site);
  const groups = fleet.is_cut_off ? near : [...fleet.sites, ...fleet.regions];
  const troubles = groups.flatMap((group) => group.troubles);
  if (!troubles.length) return null;
  troubles.sort((a, b) => a.severity.localeCompare(b.severity));
  const shown = showsAll ? troubles : troubles.slice(0, MAX_TROUBLES_SHOWN);
  const more = shown.length < troubles.length;
  return panel(
    "Needs attention",
    troubleTable(shown),
    more && el("p", {}, link(`Show all ${troubles.length}`, "fleet", { all: "1" })),
  );
}

function regionPanel(fleet, region, isDense) {
  const sites = fleet.sites.filter((site) => site.region === region.name);
  sites.sort((a, b) => a.name.localeCompare(b.name));
  const counts = [counted(sites.length, "site")];
  if (sites.every((site) => site.servers != null)) {
    counts.push(counted(sum(sites, (site) => site.servers), "server"));
  }
  return panel(
    [
      link(region.name, "group", { name: region.name }),
      badge(fleet.is_cut_off && region.state === "unreachable" ? "unseen" : region.state),
      span("note", counts.join(", ")),
    ],
    div("tiles", sites.map((site) => tile(fleet, site, isDense))),
  );
}

// The share of the scarcest unit that no new server can have, and that unit's name.
function scarcest({ capacity, used, free }) {
  const shares = Object.entries(UNITS).map(([unit, name]) => {
    const left = free ? free[unit] : capacity[unit] - used[unit];
    return [capacity[unit] ? 1 - left / capacity[unit] : 1, name];
  });
  return shares.reduce((most, next) => (next[0] > most[0] ? next : most));
}

function tile(fleet, site, isDense) {
  const { name, state, room, servers } = site;
  const [full, unit] = room ? scarcest(room) : [0];
  const facts = [
    `${name}: ${state}`,
    room && `${percent(full, 1)} full, by its ${unit}, as of ${age(site.report_age_ms)} ago`,
    servers != null && `${counted(servers, "server")}, listed ${age(site.listing_age_ms)} old`,
    ...site.troubles.map((trouble) => `${trouble.subject}: ${trouble.message}`),
  ];
  const title = facts.filter(Boolean).join("\n");
  // From a cut site, the silence of the others says nothing about them.
  const isUnseen = state === "unreachable" && fleet.is_cut_off;
  const isCritical = site.troubles.some((trouble) => trouble.severity === "critical");
  const tone = isUnseen ? "plain" : isCritical ? "critical" : toneOf(state);
  const className = `tile ${tone} ${state}${name === fleet.site ? " here" : ""}`;
  const word = isUnseen ? "unseen" : state === "unreachable" ? "cut off" : state;
  const isServing = state === "ok" || (state === "degraded" && room);
  const caption = isServing ? `${percent(full, 1)} full` : span("state", word);
  const element = el(
    "a",
    { className, title, ariaLabel: title, href: route("group", { name }) },
    span("name", isDense ? shortName(name) : name),
    fullness(full),
    !isDense && span("facts", caption, span("", age(site.listing_age_ms ?? site.report_age_ms))),
    !isDense && isServing && state !== "ok" && span("facts", span("state", word)),
  );
  return keyed(name, element);
}
