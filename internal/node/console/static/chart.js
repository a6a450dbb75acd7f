// The chart of the traffic's p99 over time, with the index changes marked.

import {h, milliseconds} from './dom.js';

const height = 200, left = 52, right = 10, top = 22, bottom = 24;

// gridOf returns the steps of 1, 3, 10, 30 and so on that enclose some values. The axis is
// logarithmic, because one bad second would otherwise flatten all the rest.
function gridOf(values) {
  const steps = Array.from({length: 16}, (_, i) => (i % 2 ? 3 : 1) * 10 ** (Math.floor(i / 2) - 2));
  const [low, high] = values.length ? [Math.min(...values), Math.max(...values)] : [1, 10];
  const first = steps.findLastIndex(step => step <= low);
  return steps.slice(first, Math.max(steps.findIndex(step => step >= high), first + 2) + 1);
}

// latencyChart takes points by second of Unix time, and marks of the form {from, to, label}.
export function latencyChart({points, marks, now, span, width}) {
  const start = now - span;
  const shown = [...points].filter(([second]) => second >= start).sort(([a], [b]) => a - b);
  const grid = gridOf(shown.flatMap(([, p]) => [p.ReadP99, p.WriteP99]).filter(ms => ms > 0));
  const x = second => +(left + (Math.min(Math.max(second, start), now) - start) / span * (width - left - right)).toFixed(1);
  const y = ms => +(height - bottom - Math.log(ms / grid[0]) / Math.log(grid.at(-1) / grid[0]) * (height - top - bottom)).toFixed(1);

  const line = (kind, field) => {
    let path = '', previous = -Infinity;
    for (const [second, point] of shown.filter(([, p]) => p[field] > 0)) {
      path += second - previous > 5 ? `M${x(second)} ${y(point[field])}h0` : `L${x(second)} ${y(point[field])}`;
      previous = second;
    }
    return h(`path.series.${kind}`, {d: path});
  };
  let labelsEnd = -Infinity;
  const band = ({from, to, label}) => {
    const at = Math.min(x(from), width - right - 6.5 * label.length), labelled = at >= labelsEnd;
    if (labelled) labelsEnd = at + 7 * label.length;
    return h('g.mark', h('rect', {x: x(from), y: top, width: Math.max(x(to) - x(from), 2), height: height - top - bottom}),
      h('line', {x1: x(from), x2: x(from), y1: top, y2: height - bottom}), labelled && h('text', {x: at, y: top - 8}, label));
  };
  const step = [15, 30, 60, 120, 300, 600, 1200].find(seconds => seconds / span * width > 110) ?? span, ticks = [];
  for (let second = Math.ceil((start + step / 4) / step) * step; second < now - step / 4; second += step) ticks.push(second);

  return h('svg.chart', {viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': 'The p99 of reads and of writes over time'},
    grid.map(ms => h('g', h('line.grid', {x1: left, x2: width - right, y1: y(ms), y2: y(ms)}),
      h('text', {x: left - 8, y: y(ms) + 4, 'text-anchor': 'end'}, milliseconds(ms)))),
    h('g', marks.filter(mark => mark.to > start).sort((a, b) => a.from - b.from).map(band)),
    h('g', ticks.map(second => h('text', {x: x(second), y: height - 6, 'text-anchor': 'middle'}, new Date(1000 * second).toLocaleTimeString('en-GB')))),
    line('writes', 'WriteP99'), line('reads', 'ReadP99'),
    shown.length === 0 && h('text', {x: width / 2, y: height / 2 - 12, 'text-anchor': 'middle'}, 'No statements in this time'));
}
