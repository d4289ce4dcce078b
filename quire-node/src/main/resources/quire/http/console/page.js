// Elements and numbers. Names and messages come from tenants, so text is only ever added as text, never as markup.

export const byId = id => document.getElementById(id);

/** Properties are the DOM's own. Children that are null or false are left out. */
export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...present(children));
  return made;
}

export const present = children => [children].flat(Infinity).filter(child => child != null && child !== false);

export const box = (className, ...children) => element('div', { className }, children);

export const faint = text => element('span', { className: 'faint' }, text);

export const code = text => element('code', {}, text);

export const badge = (text, mood = '') => element('span', { className: `badge ${mood}` }, text);

export const notice = (content, mood = '') => element('p', { className: `notice ${mood}`, role: 'status' }, content);

export const empty = (title, ...advice) => box('empty', element('b', {}, title), element('p', {}, advice));

export const button = (text, onclick, className = '') => element('button', { type: 'button', className, onclick }, text);

export const card = (title, note, ...content) =>
  element('section', { className: 'card' }, element('h2', {}, title, element('span', {}, note)), content);

export const figures = named =>
  element('dl', { className: 'figures' }, Object.entries(named).map(([name, value]) => box('card', element('dt', {}, name), element('dd', {}, value))));

export const labelled = (text, control) => element('label', {}, text, control);

/** The choices are pairs of a value and its text. */
export const select = (properties, choices, chosen) =>
  element('select', properties, choices.map(([value, text]) => element('option', { value, selected: value === chosen }, text)));

export const count = value => value == null ? '–' : Math.round(value).toLocaleString('en');

export const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? '' : 's'}`;

export const brief = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 }).format;

export function size(bytes) {
  const rounded = Number(bytes.toPrecision(3));
  const power = Math.min(5, Math.floor(Math.log10(Math.max(1, rounded)) / 3));
  return `${brief(rounded / 1000 ** power)} ${['B', 'kB', 'MB', 'GB', 'TB', 'PB'][power]}`;
}

export const byteRate = bytes => `${size(bytes)}/s`;

export function duration(seconds) {
  const [unit, length] = [['d', 86400], ['h', 3600], ['min', 60]].find(([, each]) => seconds >= 2 * each) ?? ['s', 1];
  return `${count(seconds / length)} ${unit}`;
}

/** In the browser's time zone. A producer may give any number as a time. */
export function moment(millis) {
  const time = new Date(millis);
  return millis < 0 || Number.isNaN(time.getTime()) ? '–' : time.toLocaleString('sv');
}
