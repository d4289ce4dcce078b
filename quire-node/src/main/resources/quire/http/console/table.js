// Tables. A column has a `title`, and a `key` to sort by or a `cell` to make its content, or both. The node sorts and pages.
import { box, count, element, faint } from './page.js';
import { here, link } from './place.js';

export const numeric = (title, key, format = count) => ({ title, key, cell: row => format(row[key]), isNumeric: true });

export const plainTable = rows => element('table', {}, rows.map(cells => element('tr', {}, cells.map(cell => element('td', {}, cell)))));

function heading({ title, key, isNumeric }, sort) {
  const className = isNumeric ? 'number' : '';
  if (sort == null || !key) {
    return element('th', { className, scope: 'col' }, title);
  }
  const [first, second] = isNumeric ? [`-${key}`, key] : [key, `-${key}`];
  const ariaSort = sort === key ? 'ascending' : sort === `-${key}` ? 'descending' : null;
  return element('th', { className, scope: 'col', ariaSort }, link(title, { ...here(), page: null, sort: sort === first ? second : first }));
}

/** Its headings are links if the present `sort` is given. */
export function table(columns, rows, sort) {
  function cell(row, { title, key, cell, isNumeric }) {
    const made = element('td', { className: isNumeric ? 'number' : '' }, cell ? cell(row) : row[key]);
    // A phone shows a row as a list.
    made.dataset.title = title;
    return made;
  }
  return box('table', element('table', {},
    element('thead', {}, element('tr', {}, columns.map(column => heading(column, sort)))),
    element('tbody', {}, rows.map(row => element('tr', {}, columns.map(column => cell(row, column)))))));
}

export function pagedTable(columns, { rows, total, page, pageSize }, sort) {
  const first = (page - 1) * pageSize;
  const step = (text, to, exists) => exists && link(text, { ...here(), page: to }, { className: 'button', rel: to > page ? 'next' : 'prev' });
  return [
    table(columns, rows, sort),
    total > pageSize && box('line pager', faint(`${count(first + 1)}–${count(first + rows.length)} of ${count(total)}`),
      step('Previous', page - 1, page > 1), step('Next', page + 1, first + pageSize < total)),
  ];
}
