// The user's token, and calls to the API with it. The token lasts only as long as the tab.

const KEY = "skerry-session";
// The API answers within 10 s, so a longer silence is the network's.
const TIMEOUT_MS = 12_000;
const TOKENS = "/identity/v3/auth/tokens";

export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export function session() {
  return JSON.parse(sessionStorage.getItem(KEY));
}

export function forgetSession() {
  sessionStorage.removeItem(KEY);
}

export async function logIn(name, password, project) {
  const domain = { id: "default" };
  const auth = {
    identity: { methods: ["password"], password: { user: { name, password, domain } } },
    scope: { project: { name: project, domain } },
  };
  const response = await send("POST", `${TOKENS}?nocatalog`, {}, JSON.stringify({ auth }));
  const { token } = await response.json();
  const kept = {
    token: response.headers.get("X-Subject-Token"),
    user: token.user.name,
    project: { id: token.project.id, name: token.project.name },
    isAdmin: token.roles.some((role) => role.name === "admin"),
  };
  sessionStorage.setItem(KEY, JSON.stringify(kept));
}

// Revoking needs the user's region, which a cut site cannot reach. The token is forgotten anyway.
export function logOut() {
  const { token } = session();
  forgetSession();
  return send("DELETE", TOKENS, { "X-Auth-Token": token, "X-Subject-Token": token });
}

export async function get(path, query = {}) {
  const fields = new URLSearchParams(Object.entries(query).filter(([, value]) => value));
  const headers = { "X-Auth-Token": session()?.token, "OpenStack-API-Version": "compute 2.79" };
  return (await send("GET", `${path}?${fields}`, headers)).json();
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
      body,
      headers: { ...headers, "Content-Type": "application/json" },
      cache: "no-store",
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
  } catch {
    throw new ApiError(0, "This node does not answer. Try another node's address.");
  }
  if (!response.ok) {
    const fault = Object.values(await response.json().catch(() => ({})))[0];
    throw new ApiError(response.status, fault?.message ?? `The node answered ${response.status}.`);
  }
  return response;
}
