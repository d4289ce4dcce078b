// Forms in a dialog. A change to what exists is previewed first, and can be confirmed only while the form is as it was for the preview.
import { box, button, element, notice, present } from './page.js';
import { reloadPanels } from './panel.js';

/** `act(isDryRun)` gives what to show. What only adds something needs no preview. */
export function askToChange({ title, explanation, fields, verb, act, hasPreview = true }) {
  const outcome = box('outcome');
  const submit = element('button', { className: hasPreview ? '' : 'primary' }, hasPreview ? 'Preview' : verb);
  const confirm = Object.assign(button(verb, () => run(false), 'primary'), { disabled: true });
  const controls = element('fieldset', {}, box('line', fields), outcome, box('line actions', button('Close', () => dialog.close()), submit, hasPreview && confirm));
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
    submit.focus();
    if (!isDryRun) {
      reloadPanels();
    }
  }

  form.addEventListener('submit', event => {
    event.preventDefault();
    run(hasPreview);
  });
  form.addEventListener('input', () => {
    confirm.disabled = true;
    outcome.replaceChildren();
  });
  addEventListener('hashchange', () => dialog.close(), { once: true });
  document.body.append(dialog);
  dialog.showModal();
}
