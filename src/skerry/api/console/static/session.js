// The user's token, and calls to the API with it. The token lasts only as long as the tab.

const KEY = "skerry-session";
// Whose page the tab shows. It outlasts a login that ends by itself.
const OWNER = "skerry-owner";
const PAGE_ROWS = 1000;
// The API answers within 10 s, so a longer silence is the network's.
const TIMEOUT_MS = 12_000;
const TOKENS = "/identity/v3/auth/tokens";
// The API's words for what the console calls otherwise, or does not show.
const OWN_WORDS = [
  [/whether this key was used/, "whether this launch was already sent"],
  [/(about|for) this key\b(?! pair)/, "$1 this launch"],
  [/name (an availability_|a )zone/, "choose a site"],
  [/availability zone|(?<=launch's )zone/, "site"],
];
// True of one attempt, and so no word on an earlier one.
const NOTHING_DONE = / ?Nothing was (done|created)\./g;

export class ApiError extends Error {
  constructor(status, message) {
    super(OWN_WORDS.reduce((text, words) => text.replace(...words), message));
    this.status = status;
    // Whether the request may have had an effect. A browser repeats it unseen if its connection
    // breaks, and a 429 or a 503 is given without a look at what the first attempt did.
    this.isUnknown = !((status >= 400 && status < 500 && status !== 429) || status === 501);
    this.cause = this.message.replace(NOTHING_DONE, "");
  }
}

export const recall = (key) => JSON.parse(sessionStorage.getItem(key));
export const remember = (key, value) => sessionStorage.setItem(key, JSON.stringify(value));
export const session = () => recall(KEY);

export function forgetSession() {
  sessionStorage.removeItem(KEY);
}

// A page cannot erase the tab's history. So each entry is marked with its user, and loses its
// address when anybody else comes back to it.
export function claimAddress() {
  const owner = recall(OWNER);
  const isOthers = (history.state ?? owner) !== owner;
  history.replaceState(owner, "", isOthers ? location.pathname : location.href);
}

function forgetUser() {
  sessionStorage.clear();
  history.replaceState(null, "", location.pathname);
}

export async function logIn(name, password, project) {
  const domain = { id: "default" };
  const auth = {
    identity: { methods: ["password"], password: { user: { name, password, domain } } },
    scope: { project: { name: project, domain } },
  };
  const { headers, body: { token } } = await send("POST", `${TOKENS}?nocatalog`, {}, { auth });
  const has = (...roles) => token.roles.some((role) => roles.includes(role.name));
  const owner = `${token.user.id} ${token.project.id}`;
  if ((recall(OWNER) ?? owner) !== owner) forgetUser();
  const kept = {
    token: headers.get("X-Subject-Token"),
    user: token.user.name,
    userId: token.user.id,
    project: { id: token.project.id, name: token.project.name },
    isAdmin: has("admin"),
    isMember: has("admin", "member"),
  };
  remember(OWNER, owner);
  remember(KEY, kept);
}

// Revoking needs the user's region, which a cut site cannot reach. The token is forgotten anyway.
export function logOut() {
  const { token } = session();
  forgetUser();
  return send("DELETE", TOKENS, { "X-Auth-Token": token, "X-Subject-Token": token });
}

function sendAsUser(method, url, body, headers = {}) {
  const usual = { "X-Auth-Token": session()?.token, "OpenStack-API-Version": "compute 2.79" };
  return send(method, url, { ...usual, ...headers }, body);
}

export const call = async (...request) => (await sendAsUser(...request)).body;

// `silentRegions` names those whose records are as this site last heard of them.
export async function get(path, query = {}) {
  const fields = new URLSearchParams(Object.entries(query).filter(([, value]) => value));
  const { headers, body } = await sendAsUser("GET", `${path}?${fields}`);
  return { ...body, silentRegions: headers.get("Skerry-Unavailable-Regions") };
}

export async function everyPage(path, plural, query = {}) {
  const items = [];
  let marker;
  do {
    const page = await get(path, { ...query, limit: PAGE_ROWS, marker });
    const next = page.next ?? page[`${plural}_links`]?.find(({ rel }) => rel === "next")?.href;
    items.push(...page[plural]);
    marker = next && new URL(next, location).searchParams.get("marker");
  } while (marker);
  return items;
}

// A flavor's, an image's or a project's name, or its id if it has been deleted or cannot be read.
export async function nameAt(path, id) {
  const found = await get(`${path}/${encodeURIComponent(id)}`).catch(() => ({}));
  return found.name || (found.flavor ?? found.project)?.name || id;
}

// What this node makes of the token. Another node's 401 does not mean that the login has ended.
export const loginState = () => get("/fleet/v1/login");

// The name of each project that the user may see, by id.
export async function projectNames() {
  const { isAdmin, project } = session();
  const projects = isAdmin ? (await get("/identity/v3/projects")).projects : [project];
  projects.sort((one, other) => one.name.localeCompare(other.name));
  return new Map(projects.map(({ id, name }) => [id, name]));
}

async function send(method, url, headers, body) {
  let response;
  try {
    response = await fetch(url, {
      method,
      body: JSON.stringify(body),
      headers: { ...headers, "Content-Type": "application/json" },
      cache: "no-store",
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    if (response.ok) {
      return { headers: response.headers, body: JSON.parse((await response.text()) || "null") };
    }
  } catch {
    throw new ApiError(0, "This node does not answer.");
  }
  const fault = Object.values(await response.json().catch(() => ({})))[0];
  throw new ApiError(response.status, fault?.message ?? `The node answered ${response.status}.`);
}
