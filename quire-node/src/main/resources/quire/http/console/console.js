// Logs in, and shows the view that the address names.
import { api, logIn, logOut, needsLogin } from './api.js';
import { showConnect } from './connect.js';
import { showGroup } from './group.js';
import { showList } from './lists.js';
import { showOverview } from './overview.js';
import { badge, button, byId, element, faint, present } from './page.js';
import { reloadPanels } from './panel.js';
import { addressOf, here, link, whenTyped } from './place.js';
import { showQueue } from './queue.js';
import { showSearch } from './search.js';
import { showTenant } from './tenant.js';
import { showTopic } from './topic.js';

/** A view with a `parent` shows one of that list's things. */
const viewsFor = user => new Map(Object.entries({
  '': user.tenant ? { title: 'Overview', show: showTenant } : { title: 'Cluster', show: showOverview },
  ...!user.tenant && { tenants: { title: 'Tenants', show: showList }, tenant: { parent: 'tenants', show: showTenant } },
  topics: { title: 'Topics', show: showList },
  groups: { title: 'Groups', show: showList },
  queues: { title: 'Queues', show: showList },
  connect: { title: 'Connect', show: showConnect },
  topic: { parent: 'topics', show: showTopic },
  group: { parent: 'groups', show: showGroup },
  queue: { parent: 'queues', show: showQueue },
  search: { show: showSearch },
}));

function draw(place, user) {
  const views = viewsFor(user);
  const key = views.has(place.view) ? place.view : '';
  const { parent, show, title = parent ? place.name : 'Search' } = views.get(key);
  document.title = `${title} · Quire`;
  byId('nav').replaceChildren(...[...views].filter(([, view]) => view.title)
    .map(([view, { title }]) => link(title, { view }, { ariaCurrent: view === (parent ?? key) ? 'page' : null })));
  byId('heading').replaceChildren(...present([parent && [link(views.get(parent).title, { view: parent }), faint('/')], element('h1', {}, title)]));
  byId('view').replaceChildren(...present(show(place, user)));
  if (key !== 'search' || document.activeElement !== byId('search')) {
    byId('search').value = key === 'search' ? place.q ?? '' : '';
    byId('view').focus({ preventScroll: true });
  }
}

function start(identity) {
  const user = { ...identity, isReadOnly: identity.restricted && !identity.tenant };
  let drawn = here();
  byId('login').remove();
  byId('app').hidden = false;
  byId('who').replaceChildren(...present(user.login
    ? [element('b', {}, user.login), user.restricted && badge(user.isReadOnly ? 'read-only' : 'restricted'), button('Log out', logOut)]
    : faint('Authentication is off')));
  draw(drawn, user);

  addEventListener('hashchange', () => {
    // Sorting, paging and typing keep the page, and so the focus.
    const kept = { sort: null, page: null, days: null, ...document.activeElement.matches('#filter, #search') && { q: null } };
    if (addressOf({ ...drawn, ...kept }) === addressOf({ ...here(), ...kept })) {
      reloadPanels();
    } else {
      draw(here(), user);
    }
    drawn = here();
    scrollTo(0, 0);
  });
  whenTyped(byId('search'), q => q && location[here().view === 'search' ? 'replace' : 'assign'](addressOf({ view: 'search', q })));
  addEventListener('keydown', event => {
    if (event.key === '/' && !event.target.closest('input, select, dialog')) {
      event.preventDefault();
      byId('search').focus();
    }
  });
}

function askForLogin(problem) {
  byId('login').hidden = false;
  byId('login-error').textContent = problem;
  byId(byId('login-name').value ? 'login-password' : 'login-name').select();
}

byId('login').addEventListener('submit', event => {
  event.preventDefault();
  logIn(byId('login-name').value.trim(), byId('login-password').value)
    .then(() => api('session'))
    .then(start, failure => askForLogin(failure.message));
});

api('session').then(start, failure => askForLogin(needsLogin(failure) ? '' : failure.message));
