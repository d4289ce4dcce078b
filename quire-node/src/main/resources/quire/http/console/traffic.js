// Rates and latencies, from the difference between two reports. Nodes keep only totals; the history lives in this page.
import { drawChart } from './chart.js';
import { brief, byId, byteRate, count, element } from './page.js';

const SAMPLES_KEPT = 300;

/** Nothing is asked for while the page is out of view. An average over that time would be drawn as if it had been measured. */
const LONGEST_STEP_MILLIS = 10_000;

const samples = [];
let previousTime = 0;
let previous = new Map();

/** In milliseconds. Bucket i counts what took up to boundsMicros[i], and the last has no bound. */
function percentile(buckets, boundsMicros, fraction) {
  let rank = fraction * buckets.reduce((sum, inBucket) => sum + inBucket, 0);
  for (const [i, inBucket] of buckets.entries()) {
    if (inBucket > 0 && rank <= inBucket) {
      const from = boundsMicros[i - 1] ?? 0;
      return (from + ((boundsMicros[i] ?? from) - from) * rank / inBucket) / 1000;
    }
    rank -= inBucket;
  }
  return null;
}

/** `steps` has each node's last two reports. A node of release 0.3.0 doesn't tell the two kinds apart, and is left out. */
function latencyOf(kind, steps) {
  const buckets = [];
  let bounds = [];
  for (const [then, now] of steps.map(pair => pair.map(report => report.engine.traffic?.latency[kind])).filter(pair => pair.every(Boolean))) {
    now.counts.forEach((total, i) => buckets[i] = (buckets[i] ?? 0) + Math.max(0, total - then.counts[i]));
    bounds = now.boundsMicros;
  }
  return { p50: percentile(buckets, bounds, 0.5), p99: percentile(buckets, bounds, 0.99) };
}

function measure(reports) {
  // A node that has restarted counts from zero again.
  const steps = reports.map(report => [previous.get(report.id), report]).filter(([before, now]) => before && now.uptimeMillis > before.uptimeMillis);
  const rateOf = key => steps.reduce((sum, [before, now]) =>
    sum + 1000 * Math.max(0, now.engine.counters[key] - before.engine.counters[key]) / (now.uptimeMillis - before.uptimeMillis), 0);
  return { time: Date.now(), messages: rateOf('messages'), bytes: rateOf('bytes'), quiet: latencyOf('quiet', steps), hot: latencyOf('hot', steps) };
}

function showLatency(id, kind) {
  drawChart(byId(id), samples.map(sample => ({ time: sample.time, ...sample[kind] })), ['p50', 'p99']);
  const latest = Object.entries(samples.at(-1)[kind]);
  byId(`${id}-now`).replaceChildren(...latest.map(([key, millis]) => element('span', { className: key }, ` ${key} ${millis == null ? '–' : brief(millis)} `)));
}

export function showTraffic(reports) {
  if (previous.size > 0 && Date.now() - previousTime > LONGEST_STEP_MILLIS) {
    samples.push({ time: Date.now() });
    previous.clear();
  }
  previousTime = Date.now();
  const sample = previous.size > 0 && measure(reports);
  previous = new Map(reports.map(report => [report.id, report]));
  if (!sample) {
    return;
  }
  samples.push(sample);
  samples.splice(0, samples.length - SAMPLES_KEPT);
  drawChart(byId('throughput'), samples, ['messages']);
  byId('throughput-now').textContent = `${count(sample.messages)} · ${byteRate(sample.bytes)}`;
  showLatency('latency', 'quiet');
  showLatency('hot-latency', 'hot');
}
