// Makes and arranges elements. What people wrote only ever becomes a text node.

/** @typedef {Node | string | false | undefined} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function element(tag, properties, ...children) {
  const made = document.createElement(tag);
  // A browser would otherwise write what a field holds to its profile, to restore the tab or to suggest it again.
  if (["form", "input", "select", "textarea"].includes(tag)) made.setAttribute("autocomplete", "off");
  Object.assign(made, properties);
  setChildren(made, ...children);
  return made;
}

/**
 * @param {Element} parent
 * @param {Child[]} children those that are false or empty are left out
 */
export function setChildren(parent, ...children) {
  parent.replaceChildren(.../** @type {(Node | string)[]} */ (children.filter(Boolean)));
}

/**
 * @param {string} className
 * @param {Child[]} children
 */
export const box = (className, ...children) => element("div", { className }, ...children);

/**
 * Makes a piece of text that runs in its own direction. It drops overrides, which can disguise a file's type.
 * @param {string} className
 * @param {string} content
 */
export const text = (className, content) => element("bdi", { className }, content.replace(/[\u202a-\u202e]/g, ""));

const drawings = {
  abandoned: "M12 4L3 20h18zM12 10v4M12 17v.01",
  back: "M15 5l-7 7 7 7",
  cancelled: "M6 6l12 12M18 6L6 18",
  close: "M6 6l12 12M18 6L6 18",
  copy: "M9 9h11v11H9zM5 15H4V4h11v1",
  delete: "M4 7h16M9 7V4h6v3M6 7l1 13h10l1-13",
  delivered: "M2 13l4 4L16 7M12 16l1 1L23 7",
  down: "M5 9l7 7 7-7",
  file: "M6 3h8l5 5v13H6zM14 3v5h5",
  forward: "M15 5l6 6-6 6M21 11H10a6 6 0 0 0-6 6v2",
  location: "M12 21s-7-6-7-11a7 7 0 0 1 14 0c0 5-7 11-7 11zM12 8a2 2 0 1 0 0 4 2 2 0 0 0 0-4",
  lock: "M5 11h14v10H5zM8 11V7a4 4 0 0 1 8 0v4",
  more: "M12 4a1 1 0 1 0 .01 0M12 11a1 1 0 1 0 .01 0M12 18a1 1 0 1 0 .01 0",
  person: "M12 4a4 4 0 1 0 .01 0M4 21a8 6.5 0 0 1 16 0",
  photo: "M3 5h18v14H3zM3 16l5-5 5 5 3-3 5 5M16 8a1 1 0 1 0 .01 0",
  plus: "M12 5v14M5 12h14",
  queued: "M12 4a8 8 0 1 0 .01 0M12 8v4l3 2",
  reply: "M9 5l-6 6 6 6M3 11h11a6 6 0 0 1 6 6v2",
  rollcall: "M5 21V4M5 4h13l-3 4.5 3 4.5H5",
  saved: "M5 13l4 4L19 7",
  seal: "M12 3l8 3v6c0 4-3 7.5-8 9-5-1.5-8-5-8-9V6zM8.5 12l2.5 2.5 4.5-5",
  search: "M10 4a6 6 0 1 0 .01 0M15 15l6 6",
  send: "M4 4l17 8-17 8 3-8zM7 12h7",
  settings: "M4 7h9M19 7h1M4 17h1M11 17h9M16 4a3 3 0 1 0 .01 0M8 14a3 3 0 1 0 .01 0",
  team: "M9 4a3.5 3.5 0 1 0 .01 0M2 20a7 6 0 0 1 14 0M16 4a3.5 3.5 0 0 1 0 7M18 14.5a6 6 0 0 1 4 5.5",
  timer: "M12 6a7.5 7.5 0 1 0 .01 0M12 10v4M9 2h6",
  voice: "M9 6a3 3 0 0 1 6 0v5a3 3 0 0 1-6 0zM5 11a7 7 0 0 0 14 0M12 18v3",
};

/** @typedef {keyof typeof drawings} Icon */

/** @param {Icon} name */
export function icon(name) {
  const [svg, path] = ["svg", "path"].map((tag) => document.createElementNS("http://www.w3.org/2000/svg", tag));
  path.setAttribute("d", drawings[name]);
  svg.setAttribute("viewBox", "0 0 24 24");
  svg.setAttribute("class", `icon icon-${name}`);
  svg.ariaHidden = "true";
  svg.append(path);
  return svg;
}

/**
 * @param {string} label
 * @param {() => unknown} onclick
 * @param {string} [className]
 */
export const button = (label, onclick, className = "plain") => element("button", { type: "button", className, onclick }, label);

/**
 * @param {Icon} name
 * @param {string} label
 * @param {() => unknown} onclick
 */
export function iconButton(name, label, onclick) {
  return element("button", { type: "button", className: "round", title: label, ariaLabel: label, onclick }, icon(name));
}

/**
 * A part is made again only when something in its key changes.
 * @typedef {{key: unknown[], make: () => HTMLElement, update?: (made: HTMLElement) => void}} Part
 */

/** @type {WeakMap<Element, string>} */
const keys = new WeakMap();

/**
 * Makes these an element's children. Those that are in place stay, with their focus, selection and pictures.
 * @param {HTMLElement} parent
 * @param {(Part | false | undefined | "")[]} parts
 */
export function arrange(parent, parts) {
  const spare = new Map([...parent.children].map((child) => [keys.get(child), /** @type {HTMLElement} */ (child)]));
  const children = parts.filter((part) => !!part).map(({ key, make, update }) => {
    const name = JSON.stringify(key);
    const child = spare.get(name) ?? make();
    spare.delete(name);
    keys.set(child, name);
    update?.(child);
    return child;
  });
  const wanted = new Set(/** @type {Element[]} */ (children));
  for (const child of [...parent.children]) if (!wanted.has(child)) child.remove();
  let next = parent.firstElementChild;
  for (const child of children) {
    if (child === next) next = next.nextElementSibling;
    else parent.insertBefore(child, next);
  }
}

/**
 * Makes a hidden input that opens the system's file chooser when it is clicked.
 * @param {Partial<HTMLInputElement>} properties
 * @param {(files: File[]) => unknown} take
 */
export function fileInput(properties, take) {
  const input = element("input", { type: "file", hidden: true, ...properties });
  input.onchange = () => {
    const files = [...(input.files ?? [])];
    input.value = "";
    if (files.length) take(files);
  };
  return input;
}
