// What is shown follows the address, such as #/topic?name=orders&tab=settings, so any view can be shared. No address changes anything.
import { element } from './page.js';

const TYPING_PAUSE_MILLIS = 250;

export function here() {
  const [, view = '', query = ''] = location.hash.match(/^#\/(\w*)\??(.*)/) ?? [];
  return { ...Object.fromEntries(new URLSearchParams(query)), view };
}

export function addressOf({ view, ...parameters }) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value != null && value !== ''));
  return `#/${view}${query.size ? `?${query}` : ''}`;
}

export const link = (text, place, properties) => element('a', { ...properties, href: addressOf(place) }, text);

export const linkTo = (view, name) => link(name, { view, name });

/** The names are the tabs' texts, and the first is the default. */
export function tabs(contents) {
  const { view, name, tab } = here();
  const chosen = Object.keys(contents).find(text => text.toLowerCase() === tab) ?? Object.keys(contents)[0];
  const links = Object.keys(contents).map(text => link(text, { view, name, tab: text.toLowerCase() }, { ariaCurrent: text === chosen ? 'page' : null }));
  return [element('nav', { className: 'tabs' }, links), contents[chosen]()];
}

export function whenTyped(input, act) {
  let pause;
  input.addEventListener('input', () => {
    clearTimeout(pause);
    pause = setTimeout(() => input.isConnected && act(input.value.trim()), TYPING_PAUSE_MILLIS);
  });
  return input;
}
