// What the search box finds.
import { api } from './api.js';
import { box, card, empty } from './page.js';
import { panel } from './panel.js';
import { here, linkTo } from './place.js';

const KINDS = { tenant: 'Tenants', topic: 'Topics', group: 'Groups', queue: 'Queues' };

export const showSearch = () => panel(() => api('search', { q: here().q }), found => {
  const cards = Object.entries(KINDS)
    .filter(([view]) => found[`${view}s`].length)
    .map(([view, title]) => card(title, '', found[`${view}s`].map(name => linkTo(view, name))));
  return cards.length ? box('matches', cards) : empty('Nothing found', `No name contains “${here().q}”.`);
});
