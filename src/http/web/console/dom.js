// Builds the DOM. A string always becomes a text node, never markup.

const flattenChildren = children =>
  children.flat(Infinity).filter(child => child !== false && (child ?? null) !== null);

// `selector` is TAG.CLASS.CLASS. An attribute whose value is a function is an event listener.
// Attributes and children that are null, undefined or false are omitted.
export function createElement(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (value !== false && (value ?? null) !== null) element.setAttribute(name, value);
  }
  element.append(...flattenChildren(children));
  return element;
}

export function setChildren(parent, ...children) {
  parent.replaceChildren(...flattenChildren(children));
}

function patchNode(node, target) {
  if (node.isEqualNode(target)) return;
  if (node.nodeName !== target.nodeName || node.nodeType !== Node.ELEMENT_NODE) {
    node.replaceWith(target);
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!target.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const {name, value} of target.attributes) node.setAttribute(name, value);
  patchChildren(node, [...target.childNodes]);
}

// Like setChildren, but keeps the nodes that can stay, so that a live view keeps the focus and the
// selected text. `children` have no event listeners.
export function patchChildren(parent, ...children) {
  const nodes = [...parent.childNodes];
  const targets = flattenChildren(children).map(
    child => child instanceof Node ? child : new Text(child));
  targets.forEach((target, index) =>
    index < nodes.length ? patchNode(nodes[index], target) : parent.append(target));
  nodes.slice(targets.length).forEach(node => node.remove());
}
