// One tenant's usage, refusals, quotas and logins. It is a tenant's first page.
import { api } from './api.js';
import { badge, box, brief, button, card, code, duration, element, empty, faint, moment, notice, size } from './page.js';
import { panel, reloadPanels } from './panel.js';
import { here, link } from './place.js';
import { quotaPanel } from './quotas.js';
import { createButton } from './setup.js';
import { numeric, table } from './table.js';

const HOUR_MILLIS = 3_600_000;
const FORBIDDEN = 403;

/** By their days. */
const PERIODS = { 1: { text: '24 hours', hoursInBar: 1 }, 7: { text: '7 days', hoursInBar: 6 }, 30: { text: '30 days', hoursInBar: 24 } };

const sum = values => values.reduce((a, b) => a + b, 0);

const MEASURES = [
  { title: 'Written', key: 'bytesIn', format: size, combine: sum },
  { title: 'Read', key: 'bytesOut', format: size, combine: sum },
  { title: 'Requests', key: 'requests', format: brief, combine: sum },
  { title: 'Stored', key: 'storedBytes', format: size, combine: values => values.at(-1) ?? 0 },
];

const chosenDays = () => Object.keys(PERIODS).find(days => days === here().days) ?? '1';

function measureCard({ title, format, combine }, hours, fromMillis) {
  const { hoursInBar } = PERIODS[chosenDays()];
  const values = Array.from({ length: 24 * chosenDays() / hoursInBar }, (_, i) => combine(hours.slice(i * hoursInBar, (i + 1) * hoursInBar)));
  const bars = values.map((value, i) => {
    const bar = element('i', { title: `From ${moment(fromMillis + i * hoursInBar * HOUR_MILLIS)}: ${format(value)}`, className: value ? '' : 'nothing' });
    bar.style.height = `${100 * value / Math.max(1, ...values)}%`;
    return bar;
  });
  return box('card', element('dt', {}, title), element('dd', {}, format(combine(hours)), box('bars', bars)));
}

function fetchUsage(tenant) {
  const end = (Math.floor(Date.now() / HOUR_MILLIS) + 1) * HOUR_MILLIS;
  return api('account/bills', { tenant, from: new Date(end - chosenDays() * 24 * HOUR_MILLIS).toISOString(), to: new Date(end).toISOString() });
}

const usage = ({ from, bills, gaps }) => [
  element('nav', { className: 'tabs' },
    Object.entries(PERIODS).map(([days, { text }]) => link(text, { ...here(), days }, { ariaCurrent: days === chosenDays() ? 'page' : null }))),
  gaps.map(gap => notice(gap)),
  element('dl', { className: 'figures', id: 'usage' }, MEASURES.map(measure => measureCard(measure, bills[0]?.[measure.key] ?? [], Date.parse(from)))),
  box('line', faint(`As of ${moment(Date.now())}`), button('Refresh', reloadPanels)),
];

function refusals(all) {
  const columns = [
    { title: 'Last', cell: row => element('time', { title: moment(row.lastMillis) }, `${duration(Math.max(0, Date.now() - row.lastMillis) / 1000)} ago`) },
    { title: 'Login', key: 'login' },
    { title: 'Request', key: 'request' },
    { title: 'About', key: 'subject' },
    { title: 'Why', cell: row => [badge(row.error, row.error === 'THROTTLED' ? 'warning' : 'bad'), box('', row.reason)] },
    numeric('Times', 'count'),
  ];
  return all.length ? table(columns, all.map(row => ({ ...row, ...row.cause }))) : empty('None', 'No node remembers refusing or slowing a request.');
}

function loginTable({ logins, restrictedLogins, fullNameLogins }) {
  const columns = [
    { title: 'Login', cell: code },
    { title: 'Rights', cell: login => restrictedLogins.includes(login) ? badge('by ACLs') : badge('owner', 'good') },
    { title: 'Names', cell: login => fullNameLogins.includes(login) ? 'full' : 'short' },
  ];
  return logins.length ? table(columns, logins) : empty('None', 'Nobody can log in as this tenant.');
}

const account = report => box('halves', card('Quotas', 'and their use now', quotaPanel(report)), card('Logins', '', loginTable(report)));

/** A restricted login's first page shouldn't look broken. */
const ifAllowed = (what, fetchData, render) => panel(
  () => fetchData().catch(failure => failure.status === FORBIDDEN ? { refusal: failure.message } : Promise.reject(failure)),
  data => data.refusal ? faint(`${what} hidden, since ${data.refusal}.`) : render(data),
  { live: false });

export function showTenant({ name }, user) {
  const tenant = user.tenant ?? name;
  return [
    !user.tenant && box('line', ['topics', 'groups', 'queues'].map(view => link(`Its ${view}`, { view, tenant }, { className: 'button' }))),
    user.tenant && box('line', createButton('topic', user), createButton('queue', user), link('Connect an application', { view: 'connect' }, { className: 'button' })),
    ifAllowed('Usage is', () => fetchUsage(tenant), usage),
    card('Refused and slowed requests', 'the latest on each node', panel(() => api('account/refusals', { tenant }), refusals)),
    ifAllowed('Quotas and logins are', () => api('account', { tenant }), account),
  ];
}
