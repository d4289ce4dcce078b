# Where the time goes on separate machines
<!-- index: Measurements | six and thirty nodes at their true share, before and after the new data path, beside the relay -->

**The question.** Were rounds and guest loops why [thirty machines](the-whole-service-on-thirty-machines.md) carried the rate too slowly, and where does the time go without them?

**Why one machine can't answer it.** It has no network, and its nodes share one disk and one memory.

**The plan.** Six nodes at a fifth of the rate first, and thirty only if those keep up. Each machine has six cores and its node four of them, since the virtual network takes over one.
