package quire.spi;

import quire.flow.BackgroundBudget;

/** Gives the node's budget for background work its ticks, and lets features and metrics find it. */
public record BudgetService(BackgroundBudget budget) implements NodeService {
    @Override
    public void tick() {
        budget.tick();
    }
}
