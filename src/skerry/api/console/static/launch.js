// Launch one server. A launch keeps its idempotency key until its outcome is known, even across
// a reload, so sending it again never makes a second server.

import {
  banner, button, div, el, field, form, link, note, panel, route, shapeOf,
} from "./parts.js";
import { call, everyPage, get, recall, remember, session } from "./session.js";
import { nearestSites } from "./sites.js";

const UNSETTLED = "skerry-launch";
// What the next form starts with, as its user had no chance to send it or to see it refused.
const DRAFT = "skerry-draft";
const MAX_NAME_CHARS = 255;
const SITES_EVERY_MS = 5000;
// A site looks at the quota only once it has found no server with the launch's key.
const ABOUT_QUOTA = /^(Quota exceeded for|Cannot check the quota of project) /;

// The attempt that awaits its answer, and what the form that last showed it does with that.
let pending = null;

const option = (value, text = value) => el("option", { value }, text);
const byName = (a, b) => (a.name ?? "").localeCompare(b.name ?? "");
const named = (items) => items.toSorted(byName).map(({ id, name }) => option(id, name || id));
const select = (label, name, options, required = true) =>
  field(label, { name, required }, "select", options);

export async function launchPage(_, refresh) {
  const { isMember, project } = session();
  if (!isMember) throw new Error(`Only a member of ${project.name} may launch a server.`);
  const { sites, flavors, images, keys, networks, groups, gaps } = await choices();
  const group = ({ id, name }) => {
    const value = name === "default" ? name : id;
    const box = el("input", { type: "checkbox", name: "group", value, checked: name === "default" });
    return el("label", {}, box, name || id);
  };
  const fields = el(
    "fieldset",
    { className: "fields" },
    field("Name", { name: "name", required: true, autocomplete: "off" }),
    select("Site", "site", [...siteOptions(sites), option("", "any site with room")], false),
    select("Flavor", "flavor", flavors.map((f) => option(f.id, `${f.name}: ${shapeOf(f)}`))),
    select("Image", "image", named(images)),
    select("Key pair", "key", [option("", "none"), ...keys.map((k) => option(k.keypair.name))], false),
    select("Network", "network", [
      option("auto", "the site's own network"), ...named(networks), option("none"),
    ]),
    el("fieldset", { className: "boxes" }, el("legend", {}, "Security groups"), groups.map(group)),
  );
  const { element, keep } = launchForm(fields, refresh);
  return { fixed: [...gaps.map((gap) => banner("warning", gap)), element], keep };
}

// While they are on the page, they say which sites are out of reach. The form does not wait for it.
function siteOptions(sites) {
  const near = ({ name, round_trip_ms: ms }) => (ms ? `${name}, ${Math.round(ms)} ms away` : name);
  const options = sites.map((site) => option(site.name, near(site)));
  const mark = ({ availabilityZoneInfo: zones }) => {
    const cut = new Set(zones.filter((z) => !z.zoneState.available).map((z) => z.zoneName));
    sites.forEach((site, i) => {
      const text = cut.has(site.name) ? `${site.name}, out of reach` : near(site);
      if (options[i].text !== text) options[i].text = text;
    });
  };
  const watch = async () => {
    if (!document.hidden) await get("/compute/v2.1/os-availability-zone").then(mark, () => {});
    setTimeout(() => options[0].isConnected && watch(), SITES_EVERY_MS);
  };
  watch();
  return options;
}

// Its user has found the server of the unsettled launch, and deleted it. A server does not show
// its key, so it is known by all else that the launch said.
export function forgetLaunchOf(server) {
  const { chosen, sentAt } = recall(UNSETTLED) ?? {};
  const isIts = chosen &&
    server.user_id === session()?.userId &&
    server.name === chosen.name &&
    server.image?.id === chosen.image &&
    ["", server["OS-EXT-AZ:availability_zone"]].includes(chosen.site) &&
    Date.parse(server.created) >= sentAt - (sentAt % 1000);
  if (isIts) remember(UNSETTLED, null);
}

// A cut site may be unable to list some things, and can still launch without them.
async function choices() {
  const gaps = [];
  const optional = (noun, list) =>
    list.catch((error) => {
      gaps.push(`Your ${noun} cannot be listed. ${error.message}`);
      return [];
    });
  const own = { project_id: session().project.id, shared: "false", "router:external": "false" };
  const [sites, flavors, images, keys, networks, groups] = await Promise.all([
    nearestSites(),
    everyPage("/compute/v2.1/flavors/detail", "flavors"),
    everyPage("/image/v2/images", "images", { status: "active" }),
    optional("key pairs", everyPage("/compute/v2.1/os-keypairs", "keypairs")),
    optional("networks", everyPage("/network/v2.0/networks", "networks", own)),
    optional("security groups", everyPage("/network/v2.0/security-groups", "security_groups")),
  ]);
  flavors.sort((a, b) => a.vcpus - b.vcpus || a.ram - b.ram || a.disk - b.disk);
  return { sites, flavors, images, keys, networks, groups, gaps };
}

function launchForm(fields, refresh) {
  const outcome = el("div", { id: "outcome", role: "status" });
  const submit = el("button", {});
  const giveUp = button("Start a different launch", () => settle(null), "second");
  // The launch that has been sent and may or may not have happened.
  let unsettled = recall(UNSETTLED);
  // An attempt that got no answer may yet arrive, so the same launch keeps its key after a refusal.
  let lastRefused = null;
  const keyFor = (chosen) =>
    JSON.stringify(chosen) === JSON.stringify(lastRefused?.chosen) ? lastRefused.key : newKey();

  function settle(launch, ...message) {
    unsettled = launch;
    // After the user has left this form, the tab may hold another launch.
    if (element.isConnected) remember(UNSETTLED, launch);
    fields.disabled = Boolean(launch);
    giveUp.hidden = !launch;
    submit.disabled = false;
    submit.textContent = launch ? "Try again" : "Launch";
    outcome.replaceChildren(...message);
  }

  function typed() {
    const data = new FormData(element);
    return { ...Object.fromEntries(data), groups: data.getAll("group") };
  }

  async function send() {
    if (submit.disabled) return;
    const isRepeat = Boolean(unsettled);
    const first = unsettled ?? { key: keyFor(typed()), chosen: typed(), sentAt: Date.now() };
    const launch = { ...first, isRepeat };
    if (!isRepeat && [...launch.chosen.name].length > MAX_NAME_CHARS) {
      return settle(null, refused(`A name has at most ${MAX_NAME_CHARS} characters.`));
    }
    remember(UNSETTLED, launch);
    const attempt = (pending = { launch });
    follow(attempt);
    const headers = { "Idempotency-Key": launch.key };
    const answer = await call("POST", "/compute/v2.1/servers", bodyOf(launch), headers)
      .catch((error) => ({ error }));
    if (pending === attempt) pending = null;
    attempt.take(answer);
  }

  function follow(attempt) {
    fields.disabled = submit.disabled = giveUp.hidden = true;
    outcome.replaceChildren(note("Launching…"));
    attempt.take = (answer) => take(attempt.launch, answer);
  }

  function take(launch, { server, error }) {
    const { isRepeat } = launch;
    const isRemembered = recall(UNSETTLED)?.key === launch.key;
    lastRefused = null;
    if (!error) {
      if (isRemembered) remember(UNSETTLED, null);
      if (element.isConnected) location.hash = route("server", { id: server.id, launched: isRepeat });
      return;
    }
    // Any other refusal of a repeat says nothing about the attempt before it.
    const isRefused = ABOUT_QUOTA.test(error.message) || !(isRepeat || error.isUnknown);
    if (isRefused && isRepeat) lastRefused = launch;
    if (!isRefused) settle(launch, unknown(launch, error.cause));
    else if (element.isConnected) settle(null, refused(error.message));
    else if (isRemembered) {
      remember(UNSETTLED, null);
      remember(DRAFT, { chosen: launch.chosen, cause: error.message });
    }
    if (error.status === 401) refresh();
  }

  const element = form(
    "launch",
    send,
    panel("Launch a server", fields, outcome, div("buttons", submit, giveUp)),
  );
  const draft = recall(DRAFT);
  remember(DRAFT, null);
  if (unsettled) {
    fill(fields, unsettled.chosen);
    settle(unsettled, unknown(unsettled));
    if (pending?.launch.key === unsettled.key) follow(pending);
  } else {
    if (draft) fill(fields, draft.chosen);
    settle(null, draft?.cause ? refused(draft.cause) : "");
  }
  return { element, keep: () => fields.disabled || remember(DRAFT, { chosen: typed() }) };
}

const refused = (cause) => banner("critical", `The launch was refused. ${cause}`);

function unknown({ chosen: { name } }, cause) {
  return banner(
    "warning",
    `It is not known whether ${name} was launched. Trying again makes no second server. `,
    link("Look for it", "servers", { text: name }),
    cause && note(`The last attempt: ${cause}`),
  );
}

function fill(fields, chosen) {
  for (const input of fields.querySelectorAll("input, select")) {
    if (input.type === "checkbox") input.checked = chosen.groups.includes(input.value);
    else input.value = chosen[input.name];
  }
}

function bodyOf({ chosen: { name, site, flavor, image, key, network, groups } }) {
  const server = {
    name,
    flavorRef: flavor,
    imageRef: image,
    availability_zone: site || undefined,
    key_name: key || undefined,
    networks: ["auto", "none"].includes(network) ? network : [{ uuid: network }],
    security_groups: groups.map((group) => ({ name: group })),
  };
  return { server };
}

// A page that came over plain HTTP has no `crypto.randomUUID`.
const newKey = () => `console-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`;
