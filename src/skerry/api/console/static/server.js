// One server: what it is, the buttons that change it, and its log.

import { forgetLaunchOf } from "./launch.js";
import {
  age, badge, banner, button, div, el, facts, keyed, link, note, panel, segment, shapeOf, span,
  table, visible,
} from "./parts.js";
import { call, get, nameAt, session } from "./session.js";

const LOG_LINES = 1000;
// The commands that end the statuses in which neither Start nor Stop works.
const WAYS_OUT = { PAUSED: "unpause", SUSPENDED: "resume", VERIFY_RESIZE: "resize confirm" };
// The task and the status that each button leads to.
const AIMS = { stop: ["powering-off", "SHUTOFF"], start: ["powering-on", "ACTIVE"] };

export const hasSilentHost = ({ status, host_status: host }) =>
  status !== "UNKNOWN" && host === "UNKNOWN";

export async function serverPage({ id = "", launched }, refresh) {
  const path = `/compute/v2.1/servers/${segment(id, "server")}`;
  const heading = el("h1", {}, "Server");
  const outcome = el("div", { id: "outcome", role: "status" });
  const log = logPanel(path);
  let server = null;
  let project = null;
  let isSending = false;

  async function order(noun, ...request) {
    if (isSending) return;
    isSending = true;
    showButtons();
    outcome.replaceChildren(note(`Asking for the ${noun}…`));
    try {
      await call(...request);
      if (noun === "deletion") forgetLaunchOf(server);
      outcome.replaceChildren(banner("good", `The ${noun} was accepted.`));
    } catch (error) {
      outcome.replaceChildren(await verdictOn(error, noun, path));
    }
    isSending = false;
    refresh();
  }

  function confirmDeletion() {
    const keep = button("Keep it", () => outcome.replaceChildren(), "second");
    const erase = button("Delete it", () => order("deletion", "DELETE", path), "danger");
    const whose = server.tenant_id === session().project.id ? "" : ` of the project ${project}`;
    const question = `Delete ${visible(server.name)}${whose} and its disk? This cannot be undone.`;
    outcome.replaceChildren(banner("critical", question, div("buttons", erase, keep)));
    keep.focus();
  }

  const act = (verb) => () => order(verb, "POST", `${path}/action`, { [`os-${verb}`]: null });
  const start = button("Start", act("start"), "second");
  const stop = button("Stop", act("stop"), "second");
  const remove = button("Delete", confirmDeletion, "danger");
  const buttons = el("div", { className: "buttons", hidden: true }, start, stop, remove);

  function showButtons() {
    const isBusy = isSending || Boolean(server["OS-EXT-STS:task_state"]);
    start.disabled = isBusy || server.status !== "SHUTOFF";
    stop.disabled = isBusy || !["ACTIVE", "ERROR"].includes(server.status);
    remove.disabled = isSending;
    buttons.hidden = log.hidden = !session().isMember;
  }

  async function load() {
    try {
      ({ server } = await get(path, { freshness: "true" }));
    } catch (error) {
      if (error.status === 404 && (server || launched)) {
        buttons.hidden = log.hidden = outcome.hidden = true;
        return [panel("This server has been deleted", link("Back to the servers", "servers"))];
      }
      if (server) showButtons();
      throw error;
    }
    project ??= await projectName(server.tenant_id);
    heading.textContent = visible(server.name);
    showButtons();
    const image = server.image?.id && (await nameAt("/image/v2/images", server.image.id));
    return draw(server, project, image);
  }

  return { fixed: [div("title", heading, buttons), outcome], load, below: [log] };
}

async function verdictOn({ status, isUnknown, message, cause }, noun, path) {
  const doubt = `It is not known whether the ${noun} was accepted, and it may still take effect.`;
  if (isUnknown) return banner("warning", `${doubt} ${cause}`);
  // The browser's unseen repeat is refused for the very state that its first attempt caused.
  if (status === 409 && AIMS[noun]) {
    const { server } = await get(path).catch(() => ({}));
    if (!server || server.status === "UNKNOWN") return banner("warning", `${doubt} ${cause}`);
    if (AIMS[noun].includes(server["OS-EXT-STS:task_state"] ?? server.status)) {
      return banner("good", `The ${noun} is already under way or done.`);
    }
  }
  return banner("critical", `The ${noun} was refused. ${message}`);
}

function projectName(id) {
  const own = session().project;
  return id === own.id ? own.name : nameAt("/identity/v3/projects", id);
}

function draw(server, project, image) {
  const [site, task] = [server["OS-EXT-AZ:availability_zone"], server["OS-EXT-STS:task_state"]];
  const addresses = Object.entries(server.addresses).flatMap(([network, onIt]) =>
    onIt.map(({ addr }) => `${addr} on ${network}`),
  );
  const metadata = Object.entries(server.metadata);
  return [
    server.status === "UNKNOWN" &&
      banner(
        "warning",
        `Nothing recent is known of ${site}, and the server may still run. `,
        `This is how it was ${age(server["skerry:age_ms"])} ago.`,
      ),
    hasSilentHost(server) &&
      banner("warning", "Its host is not heard from, so this status is the last that was known."),
    WAYS_OUT[server.status] && session().isMember &&
      note(
        "It can be neither started nor stopped before ",
        el("code", {}, `openstack server ${WAYS_OUT[server.status]} ${server.id}`),
      ),
    server.fault && banner("critical", server.fault.message),
    keyed("facts", panel(
      [badge(server.status), task && span("note", task), server.locked && badge("locked")],
      facts({
        Project: project,
        Site: site,
        Flavor: `${server.flavor.original_name}: ${shapeOf(server.flavor)}`,
        Image: image,
        Addresses: addresses.join(", "),
        "Key pair": server.key_name,
        "Security groups": server.security_groups?.map(({ name }) => name).join(", "),
        Created: new Date(server.created).toLocaleString(),
        Id: el("code", {}, server.id),
      }),
    )),
    metadata.length > 0 && panel("Metadata", table(["Key", "Value"], metadata)),
  ];
}

// Each reading goes to the server's host, so the log is read only when the user asks.
function logPanel(path) {
  const shown = div("log");
  const read = button("Read the log", async () => {
    read.disabled = true;
    try {
      const asked = { "os-getConsoleOutput": { length: LOG_LINES } };
      const { output } = await call("POST", `${path}/action`, asked);
      const text = el("pre", { tabIndex: 0 }, output);
      const when = note(`Read at ${new Date().toLocaleTimeString()}.`);
      shown.replaceChildren(output ? text : note("The log is empty."), when);
      text.scrollTop = text.scrollHeight;
    } catch (error) {
      shown.replaceChildren(banner("warning", `The log cannot be read. ${error.message}`));
    }
    read.disabled = false;
  }, "second");
  const about = span("note", `the last ${LOG_LINES} lines of its serial console`);
  return Object.assign(panel(["Log", about], read, shown), { hidden: true });
}
