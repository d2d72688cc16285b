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
  const silent = quota.holdings.filter((holding) => holding.is_unavailable);
  const names = [...new Set(silent.map(({ holder }) => holder.split("/")[0]))].join(", ");
  return [
    names && div("banner warning", `The use at ${names} is not known, and may be all that it holds.`),
    isPending && div("banner warning", `A lowered limit is not enforced until ${awaited} answers.`),
    div("units", Object.keys(UNITS).map((unit) => shares(quota, unit))),
    panel("Holders", holders(quota.holdings, "The ledger has all the rights.")),
  ];
}

function shares({ limit, unassigned, holdings }, unit) {
  const total = (part, isUnavailable) =>
    holdings
      .filter((holding) => holding.is_unavailable === isUnavailable)
      .reduce((sum, holding) => sum + holding[part][unit], 0);
  const isUnlimited = limit[unit] === UNLIMITED;
  const parts = [
    ["used", "in use", total("used", false)],
    ["idle", "idle at sites and pools", total("idle", false)],
    ["stranded", "at silent sites, perhaps in use", total("used", true) + total("idle", true)],
    ...(isUnlimited ? [] : [["free", "with the ledger", unassigned[unit]]]),
  ];
  const whole = parts.reduce((sum, [, , amount]) => sum + amount, 0);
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
        isSilent && badge("unreachable"),
      ],
      bar([isSilent ? "stranded" : "used", used.cores / most], ["idle", idle.cores / most]),
      ...["cores", "instances"].flatMap((unit) =>
        isSilent
          ? [`at most ${number(used[unit] + idle[unit])}`, null]
          : [number(used[unit]), number(idle[unit])],
      ),
    ];
  });
  const headings = ["Holder", "Cores held", "#Cores in use", "#Idle", "#Servers", "#Idle"];
  return table(headings, rows, whenEmpty);
}
