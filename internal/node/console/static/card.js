import {h} from './dom.js';
import {current, problem} from './state.js';

// card shows a source's value, or why it has none.
export function card(name, title, aside, content) {
  const value = current(name);
  return h('section.card', {id: name, 'data-key': name}, h('header', h('h2', title), aside),
    value ? content(value) : h('p.empty', problem(name) ? `Unknown: ${problem(name)}` : 'Loading…'));
}
