// Where a project's quota sits: with its ledger, in regions' pools, and at sites.

import {
  badge, bar, div, el, form, link, number, panel, projectField, projectId, route, span, table,
} from "./parts.js";
import { get, projectNames, session } from "./session.js";

const UNITS = { cores: "Cores", instances: "Servers", ram_mb: "Memory, MiB" };
const UNLIMITED = -1;

export async function quotaPage({ project = session().project.name }) {
  const names = await projectNames();
  const choose = form(
    "filters",
    (fields) => (location.hash = route("quota", fields)),
    projectField(names, project),
    el("button", {}, "Show"),
  );
  const path = `/fleet/v1/quotas/${encodeURIComponent(projectId(names, project))}`;
  return { fixed: [session().isAdmin ? choose : ""], load: async () => draw(await get(path)) };
}

function draw(quota) {
  if (quota.fault) {
    return [
      div("banner warning", `Only this site's rights are shown. ${quota.fault}`),
      panel("Holders", holders(quota.holdings, "This site holds no rights.")),
    ];
  }
  const isPending = Object.keys(UNITS).some((unit) => quota.limit[unit] !== quota.enforced[unit]);
  const awaited = quota.blocked_by.join(", ") || "every holder";
  return [
    isPending && div("banner warning", `A lowered limit is not enforced until ${awaited} answers.`),
    div("units", Object.keys(UNITS).map((unit) => shares(quota, unit))),
    panel("Holders", holders(quota.holdings, "The ledger has all the rights.")),
  ];
}

function shares({ limit, used, unassigned, holdings }, unit) {
  const idleWhere = (isUnavailable) =>
    holdings
      .filter((holding) => holding.is_unavailable === isUnavailable)
      .reduce((total, holding) => total + holding.idle[unit], 0);
  const isUnlimited = limit[unit] === UNLIMITED;
  const parts = [
    ["used", "in use", used[unit]],
    ["idle", "idle at sites and pools", idleWhere(false)],
    ["stranded", "stranded at silent sites", idleWhere(true)],
    ...(isUnlimited ? [] : [["free", "with the ledger", unassigned[unit]]]),
  ];
  const whole = parts.reduce((total, [, , amount]) => total + amount, 0);
  const line = ([kind, label, amount]) =>
    div("share", span(`swatch ${kind}`), label, el("strong", {}, number(amount)));
  return panel(
    [UNITS[unit], span("note", isUnlimited ? "no limit" : `limit ${number(limit[unit])}`)],
    bar(...parts.map(([kind, , amount]) => [kind, amount / whole])),
    parts.map(line),
  );
}

function holders(holdings, whenEmpty) {
  const held = ({ used, idle }) => used.cores + idle.cores;
  const most = Math.max(...holdings.map(held));
  const ordered = holdings.toSorted(
    (a, b) => b.is_unavailable - a.is_unavailable || held(b) - held(a),
  );
  const rows = ordered.map(({ holder, used, idle, is_unavailable: isSilent }) => {
    const [site, pool] = holder.split("/");
    return [
      [
        session().isAdmin ? link(site, "group", { name: site }) : site,
        pool && span("note", " its region's pool "),
        isSilent && " ",
        isSilent && badge("stranded"),
        isSilent && span("note", " figures are its lender's estimates"),
      ],
      bar(["used", used.cores / most], [isSilent ? "stranded" : "idle", idle.cores / most]),
      ...[used.cores, idle.cores, used.instances, idle.instances].map(number),
    ];
  });
  const headings = ["Holder", "Cores held", "#Cores in use", "#Idle", "#Servers", "#Idle"];
  return table(headings, rows, whenEmpty);
}
