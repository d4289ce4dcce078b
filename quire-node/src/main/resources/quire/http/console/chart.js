import { brief } from './page.js';

const MARGIN = { left: 44, right: 6, top: 8, bottom: 18 };
const LEAST_SPAN_MILLIS = 30_000;

function shape(tag, attributes, text = '') {
  const made = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.textContent = text;
  return made;
}

function roundedUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 4, 6, 8, 10].find(step => step * magnitude >= value);
}

/** Draws a line for each key of the samples, which are in order of `time`. A null leaves a gap. */
export function drawChart(svg, samples, keys) {
  const { width, height } = svg.getBoundingClientRect();
  const end = samples.at(-1).time;
  const span = Math.max(LEAST_SPAN_MILLIS, end - samples[0].time);
  const top = roundedUp(Math.max(1, ...samples.flatMap(sample => keys.map(key => sample[key] ?? 0))));
  const x = time => width - MARGIN.right - (end - time) / span * (width - MARGIN.left - MARGIN.right);
  const y = value => height - MARGIN.bottom - value / top * (height - MARGIN.top - MARGIN.bottom);

  const grid = [0, top / 2, top].flatMap(value => [
    shape('line', { x1: MARGIN.left, x2: width - MARGIN.right, y1: y(value), y2: y(value) }),
    shape('text', { x: MARGIN.left - 6, y: y(value) + 4, 'text-anchor': 'end' }, brief(value)),
  ]);
  const times = [
    shape('text', { x: MARGIN.left, y: height - 3 }, `${Math.round(span / 1000)} s ago`),
    shape('text', { x: width - MARGIN.right, y: height - 3, 'text-anchor': 'end' }, 'now'),
  ];
  const lines = keys.map(key => {
    const steps = samples.map((sample, i) =>
      sample[key] == null ? '' : `${samples[i - 1]?.[key] == null ? 'M' : 'L'}${x(sample.time)},${y(sample[key])}`);
    return shape('path', { class: key, d: steps.join('') });
  });
  svg.replaceChildren(...grid, ...times, ...lines);
}
