// Markup from templates. Whatever is put into one is escaped, unless it came from another.

class Markup {
  constructor(text) { this.text = text; }
}

function print(value) {
  if (value instanceof Markup) return value.text;
  if (Array.isArray(value)) return value.map(print).join("");
  if (value === null || value === undefined || value === false) return "";
  return String(value).replace(/[&<>"']/g, (c) => `&#${c.charCodeAt(0)};`);
}

export const html = (parts, ...values) => new Markup(parts.map((part, i) => part + print(values[i])).join(""));

// Changes only what differs, so that focus, typing and selected text outlive a refresh.
export function show(element, markup) {
  const template = document.createElement("template");
  template.innerHTML = print(markup);
  matchChildren(element, template.content);
}

function matchChildren(parent, model) {
  const wanted = [...model.childNodes];
  wanted.forEach((node, i) => {
    const present = parent.childNodes[i];
    if (!present) parent.append(node);
    else if (present.nodeName !== node.nodeName || present.id !== node.id) present.replaceWith(node);
    else if (!present.isEqualNode(node)) match(present, node);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function match(node, model) {
  if (node.nodeType !== Node.ELEMENT_NODE) return void (node.nodeValue = model.nodeValue);
  if (node.nodeName === "INPUT" && node.defaultValue !== model.defaultValue) node.value = model.defaultValue;
  for (const name of node.getAttributeNames()) if (!model.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of model.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  matchChildren(node, model);
}
