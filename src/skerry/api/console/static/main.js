// Chooses the page from the address, and keeps it fresh while the tab is in view.
//
// A page is an async function of the address's fields. It returns `fixed`, which is drawn once so
// that typing is not disturbed, and `load`, which fetches and draws the rest.

import { fleetPage } from "./fleet.js";
import { groupPage } from "./group.js";
import { div, el, field, form, link } from "./parts.js";
import { quotaPage } from "./quota.js";
import { serversPage } from "./servers.js";
import { forgetSession, logIn, logOut, session } from "./session.js";

const PAGES = new Map([
  ["fleet", { open: fleetPage, tab: "Fleet", forAdmins: true, everyMs: 2000 }],
  ["group", { open: groupPage, forAdmins: true, everyMs: 3000 }],
  ["servers", { open: serversPage, tab: "Servers", everyMs: 5000 }],
  ["quota", { open: quotaPage, tab: "Quota", everyMs: 10_000 }],
]);

const [main, nav, account, failure] = ["main", "nav", "#account", "#failure"].map((selector) =>
  document.querySelector(selector),
);
// Counts page changes, so that a late answer for an earlier page is dropped.
let visit = 0;

function complain(message) {
  failure.textContent = message ?? "";
  failure.hidden = !message;
}

async function show() {
  const thisVisit = ++visit;
  const user = session();
  complain(null);
  if (!user) return showLogin();

  const allowed = [...PAGES].filter(([, page]) => user.isAdmin || !page.forAdmins);
  const [wanted, query] = location.hash.slice(1).split("?");
  const [name, page] = allowed.find(([key]) => key === wanted) ?? allowed[0];
  showHeader(user, allowed, name);
  const live = div("live", el("p", { className: "note" }, "Loading…"));
  main.replaceChildren(live);

  let view, drawnAt;
  while (thisVisit === visit) {
    try {
      if (!view) {
        view = await page.open(Object.fromEntries(new URLSearchParams(query)));
        if (thisVisit !== visit) return;
        main.replaceChildren(...(view.fixed ?? []), live);
      }
      const content = await view.load();
      if (thisVisit !== visit) return;
      redraw(live, content);
      drawnAt = new Date();
      complain(null);
    } catch (error) {
      if (thisVisit !== visit) return;
      if (error.status === 401) {
        forgetSession();
        show();
        return complain(error.message);
      }
      const since = drawnAt ? ` What is shown is from ${drawnAt.toLocaleTimeString()}.` : "";
      complain(error.message + since);
      if (drawnAt) live.classList.add("stale");
      else live.replaceChildren();
    }
    do await new Promise((resolve) => setTimeout(resolve, page.everyMs));
    while (thisVisit === visit && (document.hidden || !getSelection().isCollapsed));
  }
}

// A keyboard's place survives the redraw.
function redraw(live, content) {
  const focused = live.contains(document.activeElement) ? document.activeElement.href : null;
  live.replaceChildren(...content.filter(Boolean));
  live.classList.remove("stale");
  if (focused) [...live.querySelectorAll("a")].find((a) => a.href === focused)?.focus();
}

function showHeader(user, allowed, current) {
  const tabs = allowed.filter(([, page]) => page.tab).map(([name, page]) => {
    const tab = link(page.tab, name);
    tab.ariaCurrent = name === current ? "page" : null;
    return tab;
  });
  nav.replaceChildren(...tabs);
  const leave = () => {
    logOut().catch((error) => complain(`Logged out here, but the token lives on: ${error.message}`));
    show();
  };
  account.replaceChildren(
    `${user.user} in ${user.project.name}`,
    el("button", { className: "quiet", onclick: leave }, "Log out"),
  );
}

function showLogin() {
  const submit = async ({ user, password, project }) => {
    button.disabled = true;
    try {
      await logIn(user, password, project || user);
      show();
    } catch (error) {
      complain(error.message);
      button.disabled = false;
    }
  };
  const button = el("button", {}, "Log in");
  const secret = { name: "password", type: "password", autocomplete: "current-password" };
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

addEventListener("hashchange", show);
show();
