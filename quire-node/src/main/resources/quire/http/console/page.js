// What the other scripts share. Names come from tenants, so text is only ever added as text, never as markup.

export const byId = id => document.getElementById(id);

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

export const faint = text => element('span', { className: 'faint' }, text);

export function table(headings, rows) {
  const row = (tag, cells) => element('tr', {}, ...cells.map(cell => element(tag, {}, cell)));
  return element('table', {}, row('th', headings), ...rows.map(cells => row('td', cells)));
}

export const count = value => value == null ? '?' : Math.round(value).toLocaleString('en');

export const brief = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 }).format;

export function byteRate(bytes) {
  const power = Math.min(3, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${brief(bytes / 1000 ** power)} ${['B', 'kB', 'MB', 'GB'][power]}/s`;
}

export async function api(path, parameters = {}) {
  const response = await fetch(`api/${path}?${new URLSearchParams(parameters)}`, { signal: AbortSignal.timeout(10_000) });
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response.json();
}
