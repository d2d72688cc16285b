// Building blocks. Every child is appended as a node or as text, and nothing is parsed as HTML.

const NUMBERS = new Intl.NumberFormat("en");
const NEARLY_FULL = 0.9;
const BLANK = /^[\s\p{M}\p{Default_Ignorable_Code_Point}\u2800]*$/u;
const TONES = {
  good: ["ok", "up", "ACTIVE"],
  critical: ["critical", "down", "unreachable", "disk trouble", "no leader", "ERROR"],
  warning: ["warning", "degraded", "recovering", "fenced", "failing", "disabled", "UNKNOWN"],
};

export function el(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat().filter((child) => child != null && child !== false));
  return element;
}

export const div = (className, ...children) => el("div", { className }, ...children);
export const span = (className, ...children) => el("span", { className }, ...children);
export const note = (...children) => el("p", { className: "note" }, ...children);
export const banner = (tone, ...children) => div(`banner ${tone}`, ...children);
export const sum = (items, measure) => items.reduce((all, item) => all + (measure(item) ?? 0), 0);
export const number = (value) => NUMBERS.format(value);
export const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;
export const percent = (part, whole) => (whole ? `${Math.round((100 * part) / whole)}%` : "–");

// Tells a redraw which element on the page this one succeeds.
export function keyed(key, element) {
  element.dataset.key = key;
  return element;
}

export function age(ms) {
  if (ms == null) return "–";
  const seconds = ms / 1000;
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  if (seconds < 172_800) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86_400)} days`;
}

export function shapeOf({ vcpus, ram, disk }) {
  const memory = ram % 1024 ? `${number(ram)} MiB` : `${number(ram / 1024)} GiB`;
  return `${counted(vcpus, "core")}, ${memory}, ${number(disk)} GB disk`;
}

export function route(page, fields = {}) {
  const query = new URLSearchParams(Object.entries(fields).filter(([, value]) => value));
  return query.size ? `#${page}?${query}` : `#${page}`;
}

// A browser resolves dots in a path, however they are escaped.
export function segment(name, noun) {
  if (/^\.{0,2}$/.test(name)) throw new Error(`There is no ${noun} '${name}'.`);
  return encodeURIComponent(name);
}

export const visible = (name) => (BLANK.test(name) ? "(blank name)" : name);
export const link = (text, page, fields) => el("a", { href: route(page, fields) }, visible(text));

export function toneOf(state) {
  return Object.keys(TONES).find((tone) => TONES[tone].includes(state)) ?? "plain";
}

export const badge = (state) => span(`badge ${toneOf(state)}`, state);

// Each segment is a class name and its share of the whole.
export function bar(...segments) {
  const pieces = segments.map(([className, share]) => {
    const piece = span(className);
    piece.style.width = `${100 * Math.min(share || 0, 1)}%`;
    return piece;
  });
  return span("bar", pieces);
}

export const fullness = (share) => bar([share >= NEARLY_FULL ? "used full" : "used", share]);

export function gauge(used, capacity) {
  return span("gauge", fullness(used / capacity), `${number(used)} / ${number(capacity)}`);
}

export function figure(label, value, note, tone = "") {
  return div(`figure ${tone}`, div("label", label), div("value", value), div("note", note));
}

export function facts(values) {
  const fact = ([label, value]) => div("", el("dt", {}, label), el("dd", {}, value || "none"));
  return el("dl", {}, Object.entries(values).map(fact));
}

// A title is a name, or a list that begins with one.
export function panel(title, ...children) {
  const heading = el("h2", {}, title);
  const section = el("section", { className: "panel" }, heading, ...children);
  return keyed(heading.firstChild.textContent, section);
}

// A heading that starts with "#" marks a column of numbers. The `keys` columns tell rows apart.
export function table(headings, rows, whenEmpty = "Nothing to show.", keys = [0]) {
  if (!rows.length) return note(whenEmpty);
  const classes = headings.map((heading) => (heading.startsWith("#") ? "number" : ""));
  const row = (tag, cells) =>
    el("tr", {}, cells.map((cell, i) => el(tag, { className: classes[i] }, cell ?? "–")));
  const head = el("thead", {}, row("th", headings.map((heading) => heading.replace("#", ""))));
  const body = rows
    .map((cells) => row("td", cells))
    .map((tr) => keyed(keys.map((column) => tr.cells[column].textContent).join(), tr));
  return keyed("table", div("scroll", el("table", {}, head, el("tbody", {}, body))));
}

export function troubleTable(troubles) {
  const rows = troubles.map(({ severity, subject, message }) => [
    badge(severity),
    link(subject, "group", { name: subject.split("/")[0] }),
    message,
  ]);
  return table(["Severity", "Where", "What"], rows, "None.", [1]);
}

export function field(label, properties, tag = "input", ...children) {
  return el("label", {}, label, el(tag, properties, ...children));
}

// A redraw keeps an element's first handler, so a button belongs in a page's fixed parts.
export function button(text, onclick, className) {
  return el("button", { type: "button", className, onclick }, text);
}

export function form(className, onSubmit, ...children) {
  const element = el("form", { className }, ...children);
  element.addEventListener("submit", (event) => {
    event.preventDefault();
    onSubmit(Object.fromEntries(new FormData(element)));
  });
  return element;
}

export function projectField(names, value, placeholder = "") {
  const options = [...names.values()].map((name) => el("option", { value: name }));
  const label = field("Project", { name: "project", value, placeholder, autocomplete: "off" });
  label.firstElementChild.setAttribute("list", "projects");
  label.append(el("datalist", { id: "projects" }, options));
  return label;
}

// By its name as it is spelt, or else by the only name that differs in no more than case and spaces.
export function projectId(names, wanted) {
  const folded = (text) => text.trim().normalize().toLowerCase();
  const alike = [...names].filter(([, name]) => folded(name) === folded(wanted));
  const [id] = alike.find(([, name]) => name === wanted) ?? (alike.length === 1 ? alike[0] : []);
  return id ?? wanted.trim();
}
