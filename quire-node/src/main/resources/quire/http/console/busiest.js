// The cluster's busiest tenants and partitions.
import { byId, byteRate, count, element, faint } from './page.js';
import { replace } from './panel.js';
import { link, linkTo } from './place.js';
import { plainTable } from './table.js';

function showRanking(id, rows, format, none) {
  const cells = rows.map(([name, value]) => {
    const bar = element('div', { className: 'bar' });
    bar.style.width = `${100 * value / rows[0][1]}%`;
    return [name, bar, format(value)];
  });
  replace(byId(id), rows.length ? plainTable(cells) : faint(none));
}

export function showBusiest({ writers, readers, requesters, throttled, partitions }) {
  const tenants = rates => rates.map(({ tenant, perSecond }) => [linkTo('tenant', tenant), perSecond]);
  const named = ({ topic, partition }) => link(`${topic}-${partition}`, { view: 'topic', name: topic, partition });
  showRanking('writers', tenants(writers), byteRate, 'No writes');
  showRanking('readers', tenants(readers), byteRate, 'No reads by tenants');
  showRanking('requesters', tenants(requesters), requests => `${count(requests)}/s`, 'No requests from tenants that have logged in');
  showRanking('throttled', tenants(throttled), millis => `${Math.ceil(millis / 10)}%`, 'Nobody is waiting for a quota');
  showRanking('partitions', partitions.map(load => [named(load), load.costPerSecond]), byteRate, 'All are quiet');
}
