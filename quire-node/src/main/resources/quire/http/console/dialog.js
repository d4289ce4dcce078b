// A change is previewed first, and can be confirmed only while the form is as it was for the preview.
import { box, button, element, notice, present } from './page.js';
import { reloadPanels } from './panel.js';

/** `act(isDryRun)` gives what to show. */
export function askToChange({ title, explanation, fields, verb, act }) {
  const outcome = box('outcome');
  const preview = element('button', {}, 'Preview');
  const confirm = Object.assign(button(verb, () => run(false), 'primary'), { disabled: true });
  const controls = element('fieldset', {}, box('line', fields), outcome, box('line actions', button('Close', () => dialog.close()), preview, confirm));
  const form = element('form', {}, element('h2', {}, title), element('p', { className: 'faint' }, explanation), controls);
  const dialog = element('dialog', { ariaLabel: title, onclose: () => dialog.remove() }, form);

  async function run(isDryRun) {
    controls.disabled = confirm.disabled = true;
    outcome.replaceChildren(box('skeleton'));
    try {
      outcome.replaceChildren(...present(await act(isDryRun)));
      confirm.disabled = !isDryRun;
    } catch (failure) {
      outcome.replaceChildren(notice(failure.message, 'bad'));
    }
    controls.disabled = false;
    preview.focus();
    if (!isDryRun) {
      reloadPanels();
    }
  }

  form.addEventListener('submit', event => {
    event.preventDefault();
    run(true);
  });
  form.addEventListener('input', () => {
    confirm.disabled = true;
    outcome.replaceChildren();
  });
  addEventListener('hashchange', () => dialog.close(), { once: true });
  document.body.append(dialog);
  dialog.showModal();
}
