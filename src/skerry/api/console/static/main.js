// Chooses the page from the address, and keeps it fresh while the tab is in view.
//
// A page is an async function of the address's fields, and of a function that refreshes it early.
// It may return `fixed` and `below`, which are drawn once so that typing is not disturbed, and
// `load`, which fetches and draws what lies between them. Its `keep` saves what has been typed, when the login ends.

import { fleetPage } from "./fleet.js";
import { groupPage } from "./group.js";
import { launchPage } from "./launch.js";
import { age, div, el, field, form, link, note } from "./parts.js";
import { quotaPage } from "./quota.js";
import { redraw } from "./redraw.js";
import { serverPage } from "./server.js";
import { serversPage } from "./servers.js";
import { claimAddress, forgetSession, logIn, loginState, logOut, session } from "./session.js";
import { setPage, setsPage } from "./sets.js";

const PAGES = new Map([
  ["fleet", { open: fleetPage, tab: "Fleet", forAdmins: true, everyMs: 2000 }],
  ["group", { open: groupPage, forAdmins: true, everyMs: 3000 }],
  ["servers", { open: serversPage, tab: "Servers", everyMs: 5000 }],
  ["server", { open: serverPage, under: "servers", everyMs: 2000 }],
  ["launch", { open: launchPage, under: "servers", everyMs: 5000 }],
  ["sets", { open: setsPage, tab: "Sets", everyMs: 5000 }],
  ["set", { open: setPage, under: "sets", everyMs: 2000 }],
  ["quota", { open: quotaPage, tab: "Quota", everyMs: 10_000 }],
]);

// What was fetched this long before its successor was due is shown faded.
const LATE_MS = 4000;
const LOGIN_EVERY_MS = 3000;
const TICK_MS = 500;

const [main, nav, account, failure, fetched, localLogin] = [
  "main", "nav", "#account", "#failure", "#fetched", "#local-login",
].map((selector) => document.querySelector(selector));
// Counts page changes, so that a late answer for an earlier page is dropped.
let visit = 0;
// When what is on the page was fetched, and when it becomes stale. Null while nothing is.
let drawn = null;
// Ends the pause between two loads. On a page with nothing to load, it checks the login.
let wake = () => {};
let keepInput = null;

function complain(message) {
  failure.textContent = message ?? "";
  failure.hidden = !message;
}

async function show() {
  const thisVisit = ++visit;
  const user = session();
  keepInput = null;
  claimAddress();
  complain(null);
  showAge(null);
  if (!user) return showLogin();

  const allowed = [...PAGES].filter(([, page]) => user.isAdmin || !page.forAdmins);
  const [wanted, query] = location.hash.slice(1).split("?");
  const [name, page] = allowed.find(([key]) => key === wanted) ?? allowed[0];
  showHeader(user, allowed, page.under ?? name);
  const live = div("live", note("Loading…"));
  main.replaceChildren(live);

  const isCurrent = () => thisVisit === visit;
  watchLogin(isCurrent);
  let view;
  while (isCurrent()) {
    try {
      if (!view) {
        view = await page.open(Object.fromEntries(new URLSearchParams(query)), () => wake());
        if (!isCurrent()) return;
        keepInput = view.keep;
        main.replaceChildren(...(view.fixed ?? []), live, ...(view.below ?? []));
      }
      if (!view.load) {
        wake = () => checkLogin(isCurrent);
        return live.remove();
      }
      const content = await view.load();
      if (!isCurrent()) return;
      redraw(live, content.filter(Boolean));
      showAge({ at: Date.now(), staleAt: Date.now() + page.everyMs + LATE_MS });
      complain(null);
    } catch (error) {
      if (error.status === 401) await checkLogin(isCurrent);
      if (!isCurrent()) return;
      complain(error.message + (error.status === 0 ? " Try another node's address." : ""));
      if (drawn) showAge({ ...drawn, staleAt: 0 });
      else live.replaceChildren();
    }
    await new Promise((resolve) => {
      wake = resolve;
      setTimeout(() => document.hidden || resolve(), page.everyMs);
    });
  }
}

// Every age on a page is as of its fetch, so the header keeps count of the time since.
function showAge(latest = drawn) {
  drawn = latest;
  const text = drawn ? `Fetched ${age(Math.max(0, Date.now() - drawn.at))} ago` : "";
  fetched.textContent = text;
  document.body.classList.toggle("stale", Boolean(drawn) && Date.now() > drawn.staleAt);
}

// A login that is good only at this site is watched until the fleet is back in reach.
async function watchLogin(isCurrent) {
  while (isCurrent() && !(await checkLogin(isCurrent))) {
    await new Promise((resolve) => setTimeout(resolve, LOGIN_EVERY_MS));
  }
}

// Returns whether the login is known to be good everywhere.
async function checkLogin(isCurrent) {
  try {
    const { good_only_at: site, is_outlived: isOutlived } = await loginState();
    if (!isCurrent()) return false;
    localLogin.hidden = !site;
    localLogin.firstElementChild.textContent = isOutlived
      ? `${site} reaches the fleet again, but this login is good only at ${site}.`
      : `This login is good only at ${site}, which could reach no region when it was made.`;
    localLogin.lastElementChild.hidden = !isOutlived;
    return !site;
  } catch (error) {
    if (error.status === 401 && isCurrent()) {
      askForLogin();
      complain(error.message);
    }
    return false;
  }
}

function askForLogin() {
  keepInput?.();
  forgetSession();
  show();
}

function leave() {
  logOut().catch((error) => complain(`Logged out here, but the token lives on: ${error.message}`));
  show();
}

function showHeader(user, allowed, current) {
  const tabs = allowed.filter(([, page]) => page.tab).map(([name, page]) => {
    const tab = link(page.tab, name);
    tab.ariaCurrent = name === current ? "page" : null;
    return tab;
  });
  nav.replaceChildren(...tabs);
  account.replaceChildren(
    `${user.user} in ${user.project.name}`,
    el("button", { className: "quiet", onclick: leave }, "Log out"),
  );
}

function showLogin() {
  const submit = async ({ user, password, project }) => {
    button.disabled = true;
    try {
      await logIn(user, password, project.trim() || user);
      show();
    } catch (error) {
      complain(error.message);
      button.disabled = false;
    }
  };
  const button = el("button", {}, "Log in");
  const secret = { name: "password", type: "password", autocomplete: "current-password" };
  localLogin.hidden = true;
  nav.replaceChildren();
  account.replaceChildren();
  main.replaceChildren(
    form(
      "panel login",
      submit,
      el("h1", {}, "Log in"),
      field("User", { name: "user", autocomplete: "username", required: true }),
      field("Password", { ...secret, required: true }),
      field("Project", { name: "project", placeholder: "the same as the user" }),
      button,
    ),
  );
  main.querySelector("input").focus();
}

localLogin.lastElementChild.onclick = askForLogin;
document.addEventListener("visibilitychange", () => {
  showAge();
  if (!document.hidden) wake();
});
setInterval(() => showAge(), TICK_MS);
addEventListener("hashchange", show);
// The Back button can bring back a page as it was left, after its user has logged out in another.
addEventListener("pageshow", ({ persisted }) => persisted && show());
show();
