// Helpers to build the page and to format values. Text only ever becomes text nodes, so nothing that
// a user has put in a name or a key can run as script.

const svgTags = new Set(['svg', 'g', 'path', 'line', 'rect', 'text', 'circle']);

// h('div.card.wide', {title: '...'}, child, ...) makes an element. The attributes may be left out,
// and so are children that are null or false.
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split('.');
  const element = svgTags.has(tag) ? document.createElementNS('http://www.w3.org/2000/svg', tag) : document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (value != null && value !== false) setAttribute(element, name, value);
  }
  element.append(...children.flat(Infinity).filter(child => child != null && child !== false));
  return element;
}

function setAttribute(element, name, value) {
  if (name === 'style') element.style.cssText = value; // the content security policy forbids the attribute
  else element.setAttribute(name, value);
}

// update makes a node equal to another, changing only what differs. So a button that is being
// clicked, a selection and a scroll position all outlast a refresh. An element with a data-key is never
// reused for another key, so a press that began on one job's button cannot end on another's.
export function update(node, wanted) {
  if (node.isEqualNode(wanted)) return;
  if (node.nodeName !== wanted.nodeName || node.nodeType === Node.TEXT_NODE) return node.replaceWith(wanted);
  for (const name of node.getAttributeNames()) {
    if (!wanted.hasAttribute(name) && name !== 'open') node.removeAttribute(name); // the user opens details
  }
  for (const {name, value} of wanted.attributes) {
    if (node.getAttribute(name) !== value) setAttribute(node, name, value);
  }
  const children = [...wanted.childNodes], keyOf = child => child.dataset?.key, keys = new Set(children.map(keyOf));
  for (const child of [...node.childNodes]) {
    if (!keys.has(keyOf(child))) child.remove();
  }
  children.forEach((child, i) => {
    const old = node.childNodes[i] ?? null;
    if (old && keyOf(old) === keyOf(child)) update(old, child);
    else node.insertBefore(child, old);
  });
  [...node.childNodes].slice(children.length).forEach(child => child.remove());
}

export const count = n => Math.round(n).toLocaleString('en');

export function bytes(n) {
  const power = Math.min(Math.floor(Math.log10(Math.max(n, 1)) / 3), 5), scaled = n / 1000 ** power;
  return `${scaled.toFixed(power && scaled < 10 ? 1 : 0)} ${['B', 'kB', 'MB', 'GB', 'TB', 'PB'][power]}`;
}

export function duration(seconds) {
  const s = Math.round(seconds);
  if (seconds < 0.995) return `${Math.max(seconds, 0).toFixed(2)} s`;
  if (s < 90) return `${s} s`;
  if (s < 3600) return `${Math.floor(s / 60)} min ${s % 60} s`;
  if (s < 172800) return `${Math.floor(s / 3600)} h ${Math.floor(s / 60) % 60} min`;
  return `${Math.floor(s / 86400)} days`;
}

export const milliseconds = ms => ms >= 1000 ? `${+(ms / 1000).toPrecision(2)} s` : `${+ms.toPrecision(ms < 100 ? 2 : 3)} ms`;

export const sum = (items, of) => items.reduce((total, item) => total + (of(item) ?? 0), 0);

export const largest = (items, of) => items.reduce((most, item) => Math.max(most, of(item) ?? 0), 0);

export const pill = (tone, text) => h(`span.pill.${tone}`, text);

export const legend = entries => h('div.legend', entries.map(([kind, text]) => h('span', h(`i.${kind}`), text)));

export const meter = share => h('span.meter', h('i', {style: `width: ${(100 * (share || 0)).toFixed(1)}%`}));

// cells draws a square for each item, as large as their number allows.
export function cells(items, cell) {
  const size = [[32, 28], [128, 18], [400, 13], [1200, 10], [5000, 6], [Infinity, 3]].find(([most]) => items.length <= most)[1];
  return h('div.cells', {style: `--cell: ${size}px; --gap: ${Math.ceil(size / 7)}px`}, items.map(cell));
}

// table takes columns of the form [title, row => content]. A title that begins with '>' is set right.
export function table(rows, columns) {
  const side = title => title.startsWith('>') ? '.number' : '';
  return h('div.scroll', h('table',
    h('thead', h('tr', columns.map(([title]) => h('th' + side(title), title.replace('>', ''))))),
    h('tbody', rows.map(row => h('tr', columns.map(([title, cell]) => h('td' + side(title), cell(row))))))));
}
