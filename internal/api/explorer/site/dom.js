// The only file that makes elements. Every string becomes a text node here,
// and nothing is ever parsed as HTML.

const drawn = new Set(["svg", "rect", "line", "polyline", "polygon", "text", "title"]);

// Direction overrides could make "paid 0" read as something else.
const tame = text => String(text).replace(/[\u202a-\u202e\u2066-\u2069]/g, "\ufffd");

// el("a.quiet", "text", child, [more]) skips children that are false, null or "".
// Attributes come only from set, so no value from the API can be taken for them.
export function el(kind, ...children) {
  const [tag, ...classes] = kind.split(".");
  const node = drawn.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  if (classes.length) node.setAttribute("class", classes.join(" "));
  for (const child of children.flat(Infinity)) {
    if (child || child === 0) node.append(child instanceof Node ? child : tame(child));
  }
  return node;
}

// set leaves out attributes that are undefined or false.
export function set(node, attributes) {
  for (const [name, value] of Object.entries(attributes)) if (value !== undefined && value !== false) node.setAttribute(name, value);
  return node;
}

// patch makes old look like fresh while keeping its elements, so that a live
// page loses neither the focus, nor a selection, nor what the reader unfolded.
export function patch(old, fresh) {
  const children = [...fresh.childNodes];
  children.forEach((child, i) => {
    const was = old.childNodes[i];
    if (!was) old.append(child);
    else if (was.isEqualNode(child)) return;
    else if (was.nodeName !== child.nodeName || !(was instanceof Element)) was.replaceWith(child);
    else {
      for (const name of was.getAttributeNames()) if (name !== "open" && !child.hasAttribute(name)) was.removeAttribute(name);
      for (const name of child.getAttributeNames()) if (name !== "open") was.setAttribute(name, child.getAttribute(name));
      patch(was, child);
    }
  });
  while (old.childNodes.length > children.length) old.lastChild.remove();
}
