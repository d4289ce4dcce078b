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

function measure(reports) {
  const sample = { time: Date.now(), messages: 0, bytes: 0 };
  const buckets = [];
  for (const report of reports) {
    const before = previous.get(report.id);
    // A node that has restarted counts from zero again.
    if (before && report.uptimeMillis > before.uptimeMillis) {
      const [now, then] = [report.engine.counters, before.engine.counters];
      const seconds = (report.uptimeMillis - before.uptimeMillis) / 1000;
      sample.messages += Math.max(0, now.messages - then.messages) / seconds;
      sample.bytes += Math.max(0, now.bytes - then.bytes) / seconds;
      now.ackLatency.counts.forEach((total, i) =>
        buckets[i] = (buckets[i] ?? 0) + Math.max(0, total - then.ackLatency.counts[i]));
    }
  }
  const { boundsMicros } = reports[0].engine.counters.ackLatency;
  return { ...sample, p50: percentile(buckets, boundsMicros, 0.5), p99: percentile(buckets, boundsMicros, 0.99) };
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
  drawChart(byId('latency'), samples, ['p50', 'p99']);
  byId('throughput-now').textContent = `${count(sample.messages)} · ${byteRate(sample.bytes)}`;
  const latest = key => element('span', { className: key }, ` ${key} ${sample[key] == null ? '–' : brief(sample[key])} `);
  byId('latency-now').replaceChildren(latest('p50'), latest('p99'));
}
