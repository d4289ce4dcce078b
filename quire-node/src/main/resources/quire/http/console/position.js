// Controls for a place in a partition: its start, its end, a time or an offset.
import { element, labelled, moment, select } from './page.js';

/** `names` has a text for each of the four kinds. `value` gives the place as the API takes it. */
export function positionControls(label, names, place) {
  const kind = select({ name: 'kind' }, Object.entries(names), /^\d+$/.test(place) ? 'offset' : place in names ? place : 'time');
  const inputs = {
    offset: element('input', { name: 'offset', inputMode: 'numeric', pattern: '\\d{1,18}', required: true, value: kind.value === 'offset' ? place : '' }),
    time: element('input', { name: 'time', type: 'datetime-local', step: 1, required: true,
      value: moment(kind.value === 'time' ? Date.parse(place) : Date.now() - 3_600_000).replace(' ', 'T') }),
  };
  const fields = [labelled(label, kind), labelled('Offset', inputs.offset), labelled('Your local time', inputs.time)];
  const showChosen = () => Object.values(inputs).forEach(input => input.parentElement.hidden = input.disabled = input.name !== kind.value);
  kind.addEventListener('input', showChosen);
  showChosen();
  return {
    fields,
    value: () => kind.value === 'time' ? new Date(inputs.time.value).toISOString() : inputs[kind.value]?.value ?? kind.value,
  };
}
