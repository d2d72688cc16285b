// Where a project's quota sits: with its ledger, and at sites.

import {
  age, badge, banner, bar, counted, div, el, form, link, number, panel, projectField, projectId,
  route, segment, span, table,
} from "./parts.js";
import { get, projectNames, session } from "./session.js";

const UNITS = { cores: "Cores", instances: "Servers", ram_mb: "Memory, MiB" };
const UNLIMITED = -1;
const PROJECTS_SHOWN = 20;
const BOUNDS = {
  instances: "its servers",
  cores: "its cores",
  ram: "its memory",
  room: "the hosts' room",
  hosts: "no host in service",
  flavors: "no flavor to use",
  images: "no image at the site",
  disabled: "a disabled project",
};

export async function quotaPage({ project = session().project.name }) {
  const names = await projectNames();
  const choose = form(
    "filters",
    (fields) => (location.hash = route("quota", fields)),
    projectField(names, project),
    el("button", {}, "Show"),
  );
  const id = projectId(names, project);
  const load = async () => draw(await get(`/fleet/v1/quotas/${segment(id, "project")}`));
  return { fixed: [session().isAdmin ? choose : ""], load };
}

function draw(quota) {
  if (quota.fault) {
    return [
      banner(
        "warning",
        "Only this site's rights are known. Any other site's use is as it was last heard. ",
        `The limit was last known to be ${limited(quota.limit)}. ${quota.fault}`,
      ),
      panel("Holders", holders(quota.holdings, "This site holds no rights.", false)),
    ];
  }
  const isPending = Object.keys(UNITS).some((unit) => quota.limit[unit] !== quota.enforced[unit]);
  const awaited = quota.blocked_by.join(", ") || "every holder";
  const silent = quota.holdings.filter((holding) => holding.is_unavailable);
  const names = silent.map(({ holder }) => holder).join(", ");
  return [
    silent.length > 0 &&
      banner("warning", `The use at ${names} is not known, and may be more than is shown.`),
    isPending && banner("warning", `A lowered limit is not enforced until ${awaited} answers.`),
    div("units", Object.keys(UNITS).map((unit) => shares(quota, unit))),
    panel("Holders", holders(quota.holdings, "The ledger has all the rights.", true)),
  ];
}

function limited({ instances, cores, ram_mb: ramMb }) {
  const parts = [
    cores !== UNLIMITED && counted(cores, "core"),
    instances !== UNLIMITED && counted(instances, "server"),
    ramMb !== UNLIMITED && `${number(ramMb)} MiB`,
  ];
  return parts.filter(Boolean).join(", ") || "none";
}

function shares({ limit, enforced, unassigned, unaccounted, holdings }, unit) {
  const isUnlimited = enforced[unit] === UNLIMITED;
  const named = (most) => (most === UNLIMITED ? "no limit" : `limit ${number(most)}`);
  const pending = limit[unit] === enforced[unit] ? "" : `, ${named(limit[unit])} pending`;
  const isSilent = holdings.some((holding) => holding.is_unavailable);
  const parts = [
    ["used", "in use", holdings.reduce((sum, { used }) => sum + used[unit], 0)],
    ["idle", "idle at sites", holdings.reduce((sum, { idle }) => sum + idle[unit], 0)],
    ["stranded", isSilent ? "at silent sites, perhaps in use" : "on its way", unaccounted[unit]],
    ...(isUnlimited ? [] : [["free", "with the ledger", unassigned[unit]]]),
  ];
  const whole = parts.reduce((sum, [, , amount]) => sum + amount, 0);
  const line = ([kind, label, amount]) =>
    div("share", span(`swatch ${kind}`), label, el("strong", {}, number(amount)));
  return panel(
    [UNITS[unit], span("note", named(enforced[unit]) + pending)],
    bar(...parts.map(([kind, , amount]) => [kind, amount / whole])),
    parts.map(line),
  );
}

function holders(holdings, whenEmpty, hasLedger) {
  const held = ({ used, idle }) => used.cores + idle.cores;
  const most = Math.max(...holdings.map(held));
  const ordered = holdings.toSorted(
    (a, b) => b.is_unavailable - a.is_unavailable || held(b) - held(a),
  );
  const rows = ordered.map((holding) => {
    const { holder, used, idle, reserve, age_ms: ageMs, is_unavailable: isSilent } = holding;
    return [
      [
        session().isAdmin ? link(holder, "group", { name: holder }) : holder,
        // Without the ledger, no other site was asked.
        ...(isSilent ? [" ", badge(hasLedger ? "unreachable" : "unseen")] : []),
        ageMs > 0 && span("note", ` as of ${age(ageMs)} ago`),
      ],
      bar([isSilent ? "stranded" : "used", used.cores / most], ["idle", idle.cores / most]),
      amount(used),
      ageMs === 0 ? amount(idle, "none") : "not known",
      ageMs === 0 || hasLedger ? reserveAt(holding) : "not known",
    ];
  });
  const headings = ["Holder", "Cores held", "In use", "Idle quota", "Reserve"];
  return table(headings, rows, whenEmpty);
}

function reserveAt({ reserve, used, idle, age_ms: ageMs }) {
  const isShort = Object.keys(UNITS).some((unit) => used[unit] + idle[unit] < reserve[unit]);
  if (!amount(reserve)) return "none";
  if (ageMs !== 0) return [amount(reserve), span("note", " not known to be filled")];
  return [amount(reserve), isShort && span("late", " not filled")];
}

// What each project could launch at one site, if no other did.
export function ifCut(projects, site, showsAll) {
  const servers = (row) => row.could_launch?.servers ?? 0;
  const rows = projects
    .toSorted((a, b) => b.reserve.cores - a.reserve.cores || servers(b) - servers(a))
    .slice(0, showsAll ? undefined : PROJECTS_SHOWN)
    .map((row) => [
      link(row.project, "quota", { project: row.project }),
      launches(row.could_launch),
      row.could_launch?.lacks_addresses ? "the site's addresses" : BOUNDS[row.could_launch?.bound_by],
      amount(row.idle, "none"),
      amount(row.used),
      reserveAt({ ...row, age_ms: 0 }),
    ]);
  const headings = ["Project", "Could launch", "Bound by", "Idle quota", "In use", "Reserve"];
  const all = link(`Show all ${projects.length}`, "group", { name: site, all: "1" });
  return panel(
    ["If it is cut now", span("note", "each project by itself; only a reserve is sure to stay")],
    table(headings, rows, "No project could launch here."),
    rows.length < projects.length && el("p", {}, all),
  );
}

function launches(forecast) {
  if (!forecast) return "not known";
  if (!forecast.servers) return "nothing";
  const image = forecast.image && span("note", ` with ${forecast.image}`);
  return [`${number(forecast.servers)} of ${forecast.flavor}`, image];
}

function amount({ instances, cores, ram_mb: ramMb }, whenNone = null) {
  if (!(instances || cores || ramMb)) return whenNone;
  return `${counted(instances, "server")}, ${counted(cores, "core")}, ${number(ramMb)} MiB`;
}
