// Brings what is on the page into line with a new drawing, and leaves alone whatever is the same.
//
// An element that stays is never taken out of the page, so a click under way, the keyboard's focus,
// a selection and a scroll position all survive.

export function redraw(parent, drawing) {
  const spare = Map.groupBy(parent.childNodes, kindOf);
  const nodes = drawing.map((next) => {
    const old = spare.get(kindOf(next))?.shift();
    if (old) update(old, next);
    return old ?? next;
  });
  for (const node of [...spare.values()].flat()) node.remove();
  let place = parent.firstChild;
  for (const node of nodes) {
    if (node === place) place = node.nextSibling;
    else parent.insertBefore(node, place);
  }
}

// Among siblings of one kind, the first succeeds the first. See `keyed` in parts.js.
function kindOf(node) {
  return `${node.nodeName} ${node.dataset?.key ?? node.classList?.[0] ?? ""}`;
}

function update(old, next) {
  if (old.nodeType === Node.TEXT_NODE) {
    if (old.data !== next.data) old.data = next.data;
    return;
  }
  for (const name of new Set([...old.getAttributeNames(), ...next.getAttributeNames()])) {
    const value = next.getAttribute(name);
    if (value === old.getAttribute(name)) continue;
    if (value === null) old.removeAttribute(name);
    // The content security policy forbids setting this one as an attribute.
    else if (name === "style") old.style.cssText = value;
    else old.setAttribute(name, value);
  }
  redraw(old, [...next.childNodes]);
}
