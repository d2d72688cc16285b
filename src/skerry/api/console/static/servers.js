// Search for servers anywhere in the fleet. Each row says how old it may be.

import { holds, literally, MAX_CHARS_SENT, patternFor } from "./matching.js";
import {
  age, badge, banner, counted, div, el, field, form, keyed, link, panel, projectField, projectId,
  route, span, table,
} from "./parts.js";
import { hasSilentHost } from "./server.js";
import { get, projectNames, session } from "./session.js";
import { membersAt } from "./sets.js";
import { nearestSites } from "./sites.js";

const PAGE_ROWS = 100;
const MAX_PAGE_ROWS = 1000;
const MAX_SITES_NAMED = 6;
const MAX_PAGES_SKIPPED = 10;
const STATUSES = ["ACTIVE", "BUILD", "ERROR", "SHUTOFF", "PAUSED", "SUSPENDED", "VERIFY_RESIZE"];
const UUID = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i;
const PROJECT_ID = /^[0-9a-f]{32}$/;
const ADDRESS = /^\d+(\.\d+){3}$/;
const PART_OF_ADDRESS = /^\d+\.[\d.]*$/;
// Or the browser would offer one user's searches to the next.
const UNSAVED = { autocomplete: "off" };

export async function serversPage(wanted) {
  const { text = "", site = "", status = "", project = "", set = "" } = wanted;
  const { isAdmin, isMember } = session();
  const names = await projectNames();
  const option = (value) => el("option", { value, selected: value === status }, value || "any");
  const search = form(
    "filters",
    (fields) => (location.hash = route("servers", fields)),
    field("Name, id or address", { name: "text", value: text, type: "search", ...UNSAVED }),
    field("Site", { name: "site", value: site, placeholder: "all", ...UNSAVED }),
    el("input", { type: "hidden", name: "set", value: set }),
    isAdmin && !set && projectField(names, project, "all"),
    field("Status", { name: "status" }, "select", ["", ...STATUSES].map(option)),
    el("button", {}, set ? "Search this set" : "Search"),
    isMember && el("a", { className: "button", href: route("launch") }, "Launch a server"),
  );
  const absent = await absence(site.trim(), isAdmin && project.trim(), names);
  const query = {
    freshness: "true",
    limit: PAGE_ROWS,
    marker: wanted.marker,
    availability_zone: site.trim(),
    status,
    all_tenants: isAdmin && "1",
    project_id: isAdmin && projectId(names, project),
  };
  const found = () => (set ? ofSet(set, text.trim(), query) : find(text.trim(), query));
  const load = async () => draw(await found(), wanted, names);
  return absent ? { fixed: [search, banner("warning", absent)] } : { fixed: [search], load };
}

// A deleted project's servers stay, so a project's id is searched for even if it is not listed.
async function absence(site, project, names) {
  if (project && !names.has(projectId(names, project)) && !PROJECT_ID.test(project)) {
    return `There is no project '${project}'.`;
  }
  if (site && !(await nearestSites()).some(({ name }) => name === site)) {
    return `There is no site '${site}'.`;
  }
}

const isAddressFor = (text, address) =>
  ADDRESS.test(text) ? address === text : PART_OF_ADDRESS.test(text) && address.startsWith(text);

// By their ids, as any server may have any name.
async function ofSet(setId, text, query) {
  const { set, ids } = await membersAt(setId, query.availability_zone);
  const there = { ...query, limit: MAX_PAGE_ROWS, project_id: query.all_tenants && set.project_id };
  const isMatch = ({ id, name, addresses }) => ids.has(id) && (
    holds(name, text) || id === text.toLowerCase() ||
    Object.values(addresses).flat().some(({ addr }) => isAddressFor(text, addr))
  );
  return { ...merged([{ value: await firstMatches(there, isMatch) }]), set };
}

// Any text may be a name, whatever else it looks like.
async function find(text, query) {
  const searches = [byName(text, query)];
  if (PART_OF_ADDRESS.test(text) && text.length <= MAX_CHARS_SENT) {
    searches.push(listing({ ...query, ip: `^${literally(text)}${ADDRESS.test(text) ? "$" : ""}` }));
  }
  if (UUID.test(text) && !query.marker) searches.push(byId(text.toLowerCase(), query));
  return merged(await Promise.allSettled(searches));
}

async function byName(text, query) {
  const holdsText = ({ name }) => holds(name, text);
  try {
    return await firstMatches({ ...query, name: text && patternFor(text) }, holdsText);
  } catch (refusal) {
    // A cut site refuses a search that lacks the whole name, but lists all that it knows.
    if (refusal.status !== 503 || !text) throw refusal;
    const page = await firstMatches({ ...query, limit: MAX_PAGE_ROWS }, holdsText);
    if (!page.servers.length && !page.marker) throw refusal;
    const servers = page.servers.slice(0, PAGE_ROWS);
    const marker = servers.length < page.servers.length ? servers.at(-1).id : page.marker;
    return { ...page, servers, marker };
  }
}

async function firstMatches(query, isMatch) {
  let { marker } = query;
  for (let skipped = 0; ; skipped++) {
    const page = await listing({ ...query, marker });
    const servers = page.servers.filter(isMatch);
    if (servers.length || !page.marker || skipped === MAX_PAGES_SKIPPED) return { ...page, servers };
    marker = page.marker;
  }
}

async function listing(query) {
  const { servers_links: links, ...page } = await get("/compute/v2.1/servers/detail", query);
  const marker = links && new URL(links[0].href).searchParams.get("marker");
  return { ...page, marker, fetchedAt: Date.now() };
}

async function byId(id, { availability_zone: site, status, project_id: project }) {
  try {
    const { server, freshness } = await get(`/compute/v2.1/servers/${id}`, { freshness: "true" });
    const wanted = [
      [site, server["OS-EXT-AZ:availability_zone"]],
      [server.status !== "UNKNOWN" && status, server.status],
      [project, server.tenant_id],
    ];
    const isMatch = wanted.every(([value, actual]) => !value || value === actual);
    return { servers: isMatch ? [server] : [], freshness, fetchedAt: Date.now(), isById: true };
  } catch (error) {
    if (error.status !== 404) throw error;
  }
}

// Listings are by falling id, so together they are whole as far as the one that ends first.
function merged(outcomes) {
  const pages = outcomes.map((outcome) => outcome.value).filter(Boolean);
  const failure = outcomes.find((outcome) => outcome.reason)?.reason;
  const marker = pages.map((page) => page.marker).filter(Boolean).sort().at(-1);
  const shown = pages.flatMap((page) =>
    page.servers.filter(({ id }) => page.isById || !marker || id >= marker),
  );
  if (failure && !shown.length) throw failure;
  const servers = [...new Map(shown.map((server) => [server.id, server])).values()];
  const ageOf = ({ freshness, fetchedAt }) => freshness.age_ms + Date.now() - fetchedAt;
  const heard = pages.filter((page) => !(page.isById && page.freshness.unavailable_sites.length));
  return {
    servers: servers.sort((a, b) => (a.id < b.id ? 1 : -1)),
    marker,
    failure,
    ageMs: heard.length ? Math.max(...heard.map(ageOf)) : null,
    unheard: [...new Set(pages.flatMap((page) => page.freshness.unavailable_sites))].sort(),
  };
}

function draw({ servers, marker, failure, ageMs, unheard, set }, wanted, names) {
  const headings = ["Name", "Status", "#Age", "Site", "Project", "Flavor", "Address", "Id"];
  const rows = servers.map((server) => row(server, names));
  const count = counted(servers.length, "server") + (marker || wanted.marker ? " on this page" : "");
  const others = unheard.length ? " at the sites that are heard from," : "";
  const ages = ageMs == null ? "" : `, at most ${age(ageMs)} old${others} when fetched`;
  const none = unheard.length ? "No server is known to match." : "No server matches.";
  const found = panel(
    [count, set && ` of the set ${set.name}`, span("note", `newest first${ages}`)],
    table(headings, rows, marker ? "None on this page." : none, [headings.indexOf("Id")]),
    marker && el("p", {}, link("Next page", "servers", { ...wanted, marker })),
  );
  return [
    failure && banner("warning", `There may be more matches. ${failure.message}`),
    unheard.length > 0 && unavailable(unheard),
    keyed("servers", found),
  ];
}

function unavailable(sites) {
  const more = sites.length > MAX_SITES_NAMED ? ` and ${sites.length - MAX_SITES_NAMED} more` : "";
  return banner(
    "warning",
    `Nothing recent is known of ${sites.slice(0, MAX_SITES_NAMED).join(", ")}${more}. `,
    "Servers there are UNKNOWN with their true age, and some may be missing.",
  );
}

function row(server, names) {
  const site = server["OS-EXT-AZ:availability_zone"];
  const ageMs = server["skerry:age_ms"];
  const project = names.get(server.tenant_id) ?? server.tenant_id;
  return [
    link(server.name, "server", { id: server.id }),
    [badge(server.status), hasSilentHost(server) && div("late", "last known: its host is silent")],
    span(server.status === "UNKNOWN" ? "late" : "", ageMs === 0 ? "current" : age(ageMs)),
    session().isAdmin ? link(site, "group", { name: site }) : site,
    link(project, "quota", { project }),
    server.flavor.original_name,
    Object.values(server.addresses).flat()[0]?.addr,
    el("code", {}, server.id),
  ];
}
