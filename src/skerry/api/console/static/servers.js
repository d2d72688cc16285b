// Search for servers anywhere in the fleet. Each row says how old it may be.

import {
  age, badge, counted, div, el, field, form, link, panel, projectField, projectId, route, span,
  table,
} from "./parts.js";
import { get, projectNames, session } from "./session.js";

const PAGE_ROWS = 100;
const MAX_SITES_NAMED = 6;
const STATUSES = ["ACTIVE", "BUILD", "ERROR", "SHUTOFF", "PAUSED", "SUSPENDED", "VERIFY_RESIZE"];
const UUID = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/;
const ADDRESS = /^\d+(\.\d+){3}$/;

const literally = (text) => text.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&");

export async function serversPage(wanted) {
  const { text = "", site = "", status = "", project = "" } = wanted;
  const { isAdmin } = session();
  const names = await projectNames();
  const option = (value) => el("option", { value, selected: value === status }, value || "any");
  const search = form(
    "filters",
    (fields) => (location.hash = route("servers", fields)),
    field("Name, id or address", { name: "text", value: text, type: "search" }),
    field("Site", { name: "site", value: site, placeholder: "all" }),
    isAdmin && projectField(names, project, "all"),
    field("Status", { name: "status" }, "select", ["", ...STATUSES].map(option)),
    el("button", {}, "Search"),
  );
  const query = {
    freshness: "true",
    limit: PAGE_ROWS,
    marker: wanted.marker,
    availability_zone: site.trim(),
    status,
    all_tenants: isAdmin && "1",
    project_id: isAdmin && projectId(names, project),
  };
  const load = async () => draw(await find(text.trim(), query), wanted, names);
  return { fixed: [search], load };
}

async function find(text, query) {
  if (UUID.test(text)) {
    const { server, freshness } = await get(`/compute/v2.1/servers/${text}`, { freshness: "true" });
    return { servers: [server], freshness };
  }
  const match = ADDRESS.test(text)
    ? { ip: `^${literally(text)}$` }
    : { name: text && `(?i)${literally(text)}` };
  return get("/compute/v2.1/servers/detail", { ...query, ...match });
}

function draw({ servers, freshness, servers_links: links }, wanted, names) {
  const marker = links && new URL(links[0].href).searchParams.get("marker");
  const headings = ["Name", "Status", "#Age", "Site", "Project", "Flavor", "Address", "Id"];
  const rows = servers.map((server) => row(server, names));
  return [
    freshness.unavailable_sites.length > 0 && unavailable(freshness.unavailable_sites),
    panel(
      [
        counted(servers.length, "server") + (marker || wanted.marker ? " on this page" : ""),
        span("note", `newest first, at most ${age(freshness.age_ms)} old`),
      ],
      table(headings, rows, "No server matches."),
      marker && el("p", {}, link("Next page", "servers", { ...wanted, marker })),
    ),
  ];
}

function unavailable(sites) {
  const more = sites.length > MAX_SITES_NAMED ? ` and ${sites.length - MAX_SITES_NAMED} more` : "";
  return div(
    "banner warning",
    `Nothing recent is known of ${sites.slice(0, MAX_SITES_NAMED).join(", ")}${more}. `,
    "Servers there are UNKNOWN with their true age, and some may be missing.",
  );
}

function row(server, names) {
  const site = server["OS-EXT-AZ:availability_zone"];
  const ageMs = server["skerry:age_ms"];
  const project = names.get(server.tenant_id) ?? server.tenant_id;
  return [
    server.name,
    badge(server.status),
    span(server.status === "UNKNOWN" ? "late" : "", ageMs === 0 ? "current" : age(ageMs)),
    session().isAdmin ? link(site, "group", { name: site }) : site,
    link(project, "quota", { project }),
    server.flavor.original_name,
    Object.values(server.addresses).flat()[0]?.addr,
    el("code", {}, server.id),
  ];
}
