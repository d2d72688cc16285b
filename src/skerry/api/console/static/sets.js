// A project's server sets, and how one of them stands at each of its sites.

import {
  age, banner, bar, counted, div, el, figure, form, keyed, link, note, number, panel, projectField,
  projectId, route, segment, span, sum, table,
} from "./parts.js";
import { get, nameAt, projectNames, session } from "./session.js";
import { nearestSites, shortName, siteMap } from "./sites.js";

const SETS = "/fleet/v1/server-sets";
// The API's bound on the age of a site that is heard from.
const BOUND_MS = 5000;
const MAX_REASONS_SHOWN = 32;
const TONES = { whole: "good", "not whole": "warning", unknown: "plain unreachable" };

export async function setsPage({ project = session().project.name }) {
  const names = await projectNames();
  const owner = projectId(names, project);
  const choose = form(
    "filters",
    (fields) => (location.hash = route("sets", fields)),
    projectField(names, project),
    el("button", {}, "Show"),
  );
  const fixed = session().isAdmin ? [choose] : [];
  if (!names.has(owner)) {
    return { fixed: [...fixed, banner("warning", `There is no project '${project}'.`)] };
  }
  const row = ({ id, name, sites, per_site: perSite, updated }) => [
    link(name, "set", { id }),
    number(sites.length),
    number(perSite),
    new Date(updated).toLocaleString(),
  ];
  const load = async () => {
    const { server_sets: sets, silentRegions } = await get(SETS, { project_id: owner });
    const headings = ["Name", "#Sites", "#Servers at each", "Last changed"];
    const none = `A set keeps a number of servers at each of many sites. Make one at ${SETS}.`;
    return [
      asLastHeard(silentRegions),
      panel(
        `${counted(sets.length, "server set")} in ${names.get(owner)}`,
        table(headings, sets.map(row), none),
      ),
    ];
  };
  return { fixed, load };
}

export async function setPage({ id = "" }) {
  const path = pathOf(id);
  const regionOf = new Map((await nearestSites()).map(({ name, region }) => [name, region]));
  const load = async () => {
    const { server_set: set, silentRegions } = await get(path);
    const template = await Promise.all([
      nameAt("/compute/v2.1/flavors", set.server.flavorRef),
      nameAt("/image/v2/images", set.server.imageRef),
    ]);
    return [asLastHeard(silentRegions), ...draw(set, template, regionOf)];
  };
  return { load };
}

export async function membersAt(id, site) {
  const { server_set: set } = await get(pathOf(id), { site });
  const unknown = set.status.find(({ servers }) => !servers);
  if (unknown) throw new Error(`It is not known which servers the set has at ${unknown.site}.`);
  return { set, ids: new Set(set.status.flatMap(({ servers }) => servers)) };
}

const pathOf = (id) => `${SETS}/${segment(id, "server set")}`;

function asLastHeard(regions) {
  return regions && keyed("last heard", banner(
    "warning",
    `Nothing recent is known of ${regions}. Sets are shown as this site last heard of them, `,
    "and may since have been made, changed or deleted.",
  ));
}

function stateOf({ age_ms: ageMs, wanted, servers, up_to_date: upToDate, reason }) {
  if (ageMs == null || ageMs > BOUND_MS) return "unknown";
  return upToDate === wanted && servers.length === wanted && !reason ? "whole" : "not whole";
}

function draw(set, [flavor, image], regionOf) {
  const rows = set.status.toSorted((a, b) => a.site.localeCompare(b.site));
  const regions = [...Map.groupBy(rows, ({ site }) => regionOf.get(site) ?? "Other sites")];
  const panels = (isDense) =>
    regions.map(([region, there]) =>
      panel(
        [region, span("note", counted(there.length, "site"))],
        div("tiles", there.map((row) => tile(set, row, isDense))),
      ),
    );
  const wish = `${counted(set.per_site, "server")} at each site, of ${flavor} with ${image}`;
  const swatch = (kind, label) => div("share", span(`swatch ${kind}`), label);
  return [
    div("title", el("h1", {}, set.name), span("note", wish)),
    set.paused && banner("critical", `The set is paused. ${set.paused}`),
    figures(rows),
    siteMap(rows.map(({ site }) => site), panels),
    div(
      "legend note",
      swatch("used", "ACTIVE with the present template"),
      swatch("idle", "ACTIVE with an older one"),
      swatch("free", "not ACTIVE, or not launched"),
    ),
    reasons(rows.filter((row) => row.reason)),
  ];
}

function figures(rows) {
  const known = rows.filter((row) => stateOf(row) !== "unknown");
  const whole = known.filter((row) => stateOf(row) === "whole");
  const unknown = rows.length - known.length;
  const without = unknown ? `, without ${counted(unknown, "site")}` : "";
  const total = (count) => number(sum(known, (row) => row[count]));
  return div(
    "figures",
    figure("Sites whole", `${whole.length} of ${rows.length}`, `${unknown || "none"} unknown`),
    figure("Up to date", `${total("up_to_date")} of ${total("wanted")}`, `servers${without}`),
    figure("Active", `${total("active")} of ${total("wanted")}`, `of any template${without}`),
  );
}

function tile(set, row, isDense) {
  const { site, wanted, active, up_to_date: upToDate } = row;
  const state = stateOf(row);
  const counts = active != null && `${active} ACTIVE, ${upToDate} up to date, ${wanted} wanted`;
  const title = [`${site}: ${state}`, counts, row.reason].filter(Boolean).join("\n");
  const href = route("servers", { site, set: set.id });
  const most = Math.max(wanted, active);
  const caption = state === "unknown" ? span("state", state) : `${upToDate} of ${wanted}`;
  const element = el(
    "a",
    { className: `tile ${TONES[state]}`, title, ariaLabel: title, href },
    span("name", isDense ? shortName(site) : site),
    bar(["used", upToDate / most], ["idle", (active - upToDate) / most]),
    !isDense && span("facts", caption, span("", age(row.age_ms))),
  );
  return keyed(site, element);
}

function reasons(rows) {
  const shown = rows.slice(0, MAX_REASONS_SHOWN);
  return rows.length > 0 && panel(
    "Why sites are not whole",
    table(["Site", "Reason"], shown.map(({ site, reason }) => [site, reason])),
    shown.length < rows.length && note("Point at another site's tile for its reason."),
  );
}
