// A site's or a region's replicas, its hosts, and its latest changes.

import {
  age, badge, banner, counted, div, el, figure, gauge, link, note, number, panel, percent, segment,
  span, table, troubleTable,
} from "./parts.js";
import { ifCut } from "./quota.js";
import { get } from "./session.js";

const CHANGES_SHOWN = 12;

const gib = (mb) => Math.round(mb / 1024);

export async function groupPage({ name = "", all }) {
  const path = `/fleet/v1/groups/${segment(name, "site or region")}`;
  const servers = link("Servers there", "servers", { site: name });
  const load = async () => {
    let group, audit;
    try {
      [group, audit] = await Promise.all([
        get(path),
        get(`${path}/audit`, { limit: CHANGES_SHOWN }),
      ]);
    } catch (error) {
      return lastSeen(name, error);
    }
    servers.hidden = group.kind !== "site";
    const forecast = group.room && (await get(`${path}/if-cut`).then(
      ({ projects }) => ifCut(projects, name, Boolean(all)),
      (error) => panel("If it is cut now", note(error.message)),
    ));
    return draw(group, audit, forecast);
  };
  // The link stays when the site does not answer, as the index still lists its servers.
  return { fixed: [div("title", el("h1", {}, name), servers)], load };
}

// A silent site's figures, as the fleet page has them.
async function lastSeen(name, error) {
  const site = error.status === 503 && (await get("/fleet/v1")).sites.find((s) => s.name === name);
  if (!site?.room) throw error;
  const when = `These are its figures of ${age(site.report_age_ms)} ago.`;
  return [banner("warning", `${error.message} ${when}`), figures(site)];
}

function draw(group, audit, forecast) {
  return [
    group.room && figures(group),
    group.troubles.length > 0 && panel("Needs attention", troubleTable(group.troubles)),
    forecast,
    panel("Replicas", replicas(group.replicas)),
    group.room && panel("Hosts", hosts(group.hosts)),
    panel(
      "Latest changes",
      changes(audit.entries),
      audit.unavailable.length > 0 &&
        note(`Without those of ${audit.unavailable.join(", ")}.`),
    ),
  ];
}

function figures({ room, region, parent }) {
  const share = (label, unit, scale, suffix) => {
    const [used, capacity] = [room.used[unit], room.capacity[unit]];
    const note = `${number(scale(used))} of ${number(scale(capacity))}${suffix}`;
    return figure(label, percent(used, capacity), note);
  };
  const up = room.hosts - room.hosts_down - room.hosts_fenced;
  const open = room.hosts_open == null ? "" : `, ${counted(room.hosts_open, "host")} in service`;
  const isShort = up < room.hosts || room.hosts_open === 0;
  return div(
    "figures",
    figure(
      "Hosts up",
      `${up} of ${room.hosts}`,
      counted(room.guests, "guest") + open,
      isShort ? "critical" : "",
    ),
    share("Cores claimed", "vcpus", Number, ""),
    share("Memory claimed", "ram_mb", gib, " GiB"),
    share("Disk claimed", "disk_gb", Number, " GB"),
    figure("Region", link(region, "group", { name: region }), "its directory and listings"),
    parent && figure("Parent", link(parent, "group", { name: parent }), "as this site is a hub"),
  );
}

function replicas(nodes) {
  const rows = nodes.map((node) => [
    node.name,
    badge(node.health),
    node.leader ? el("strong", {}, "leader") : node.replica,
    node.site,
    node.term,
    node.applied == null ? null : number(node.applied),
    node.certificate_seconds_left == null ? null : age(node.certificate_seconds_left * 1000),
  ]);
  return table(["Node", "Health", "Role", "At", "#Term", "#Applied", "#Certificate left"], rows);
}

function hosts(all) {
  const speed = { true: ", KVM", false: ", emulated" };
  const rows = all.map(({ name, state, guests, used, capacity, ...host }) => [
    name,
    [badge(state), ...[host.disabled_reason, host.note].map((t) => t && span("note", ` ${t}`))],
    host.driver + (speed[host.has_kvm] ?? ""),
    number(guests),
    gauge(used.vcpus, capacity.vcpus),
    gauge(gib(used.ram_mb), gib(capacity.ram_mb)),
    gauge(used.disk_gb, capacity.disk_gb),
    host.bmc?.replace("_", " "),
  ]);
  const headings = ["Host", "State", "Driver", "#Guests", "Cores", "Memory, GiB", "Disk, GB"];
  return table([...headings, "BMC"], rows, "No host has registered yet.");
}

function changes(entries) {
  const rows = entries.map((entry) => [
    new Date(entry.time).toLocaleString(),
    entry.user ?? entry.user_id ?? entry.peer,
    el("code", { title: JSON.stringify(entry.detail) ?? "" }, entry.action),
    entry.outcome,
    entry.request_id && el("code", {}, entry.request_id),
  ]);
  const headings = ["Time", "Who", "Action", "Outcome", "Request"];
  return table(headings, rows, "None was asked for here.", [0, 4]);
}
