// Launch one server. A launch keeps its idempotency key until its outcome is known, even across
// a reload, so sending it again never makes a second server.

import {
  banner, button, div, el, field, form, link, note, panel, route, shapeOf,
} from "./parts.js";
import { call, everyPage, recall, remember, session } from "./session.js";
import { nearestSites } from "./sites.js";

const UNSETTLED = "skerry-launch";

const option = (value, text = value) => el("option", { value }, text);
const byName = (a, b) => (a.name ?? "").localeCompare(b.name ?? "");
const named = (items) => items.toSorted(byName).map(({ id, name }) => option(id, name || id));
const select = (label, name, options, required = true) =>
  field(label, { name, required }, "select", options);

export async function launchPage(_, refresh) {
  const { isMember, project } = session();
  if (!isMember) throw new Error(`Only a member of ${project.name} may launch a server.`);
  const { sites, flavors, images, keys, networks, groups, gaps } = await choices();
  const near = ({ name, round_trip_ms: ms }) =>
    option(name, ms ? `${name}, ${Math.round(ms)} ms away` : name);
  const group = ({ id, name }) => {
    const value = name === "default" ? name : id;
    const box = el("input", { type: "checkbox", name: "group", value, checked: name === "default" });
    return el("label", {}, box, name || id);
  };
  const fields = el(
    "fieldset",
    { className: "fields" },
    field("Name", { name: "name", required: true, autocomplete: "off" }),
    select("Site", "site", [...sites.map(near), option("", "any site with room")], false),
    select("Flavor", "flavor", flavors.map((f) => option(f.id, `${f.name}: ${shapeOf(f)}`))),
    select("Image", "image", named(images)),
    select("Key pair", "key", [option("", "none"), ...keys.map((k) => option(k.keypair.name))], false),
    select("Network", "network", [
      option("auto", "the site's own network"), ...named(networks), option("none"),
    ]),
    el("fieldset", { className: "boxes" }, el("legend", {}, "Security groups"), groups.map(group)),
  );
  return { fixed: [...gaps.map((gap) => banner("warning", gap)), launchForm(fields, refresh)] };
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

  function settle(launch, ...message) {
    unsettled = launch;
    // After the user has left this form, the next one must still ask what became of its launch.
    if (element.isConnected) remember(UNSETTLED, launch);
    fields.disabled = Boolean(launch);
    giveUp.hidden = !launch;
    submit.disabled = false;
    submit.textContent = launch ? "Try again" : "Launch";
    outcome.replaceChildren(...message);
  }

  async function send(chosen) {
    if (submit.disabled) return;
    const isRepeat = Boolean(unsettled);
    const groups = new FormData(element).getAll("group");
    const launch = unsettled ?? { key: newKey(), chosen: { ...chosen, groups } };
    remember(UNSETTLED, launch);
    fields.disabled = submit.disabled = giveUp.hidden = true;
    outcome.replaceChildren(note("Launching…"));
    try {
      const headers = { "Idempotency-Key": launch.key };
      const { server } = await call("POST", "/compute/v2.1/servers", bodyOf(launch), headers);
      if (!element.isConnected) return;
      remember(UNSETTLED, null);
      location.hash = route("server", { id: server.id });
    } catch (error) {
      // The refusal of a repeat says nothing about the attempt before it.
      if (isRepeat || error.isUnknown) settle(launch, unknown(launch, error.message));
      else settle(null, banner("critical", `The launch was refused. ${error.message}`));
      if (error.status === 401) refresh();
    }
  }

  const element = form(
    "launch",
    send,
    panel("Launch a server", fields, outcome, div("buttons", submit, giveUp)),
  );
  if (unsettled) {
    fill(fields, unsettled.chosen);
    settle(unsettled, unknown(unsettled));
  } else {
    settle(null);
  }
  return element;
}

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
