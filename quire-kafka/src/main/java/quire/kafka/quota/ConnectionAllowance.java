package quire.kafka.quota;

import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import quire.model.metadata.Quota;
import quire.model.metadata.Topic;
import quire.security.AuditShare;

/**
 * Charges one connection's traffic, and says how long its next request must wait. Bytes are charged to the topic's
 * tenant, whoever sends them; requests and the connection itself, to the tenant that logged in.
 */
public final class ConnectionAllowance {
    public static final int OVERDRAWN = -1;

    /** What costs as much as one more request. */
    private static final int ITEMS_PER_REQUEST = 128;

    private static final int BYTES_PER_REQUEST = 16 << 10;
    private static final int NANOS_PER_REQUEST = 50_000;
    public static final int FREE_COMPRESSION_RATIO = 4;

    private final Accounts accounts;
    private final FetchHold fetchHold = new FetchHold();
    private final Repayment repayment;
    private @Nullable Account own;

    /** The accounts whose debts hold up this connection's writes and reads. */
    private @Nullable Account writer;

    private @Nullable Account reader;

    /** For the request that is next, or has just started. */
    private volatile Advance advance = Advance.NONE;

    private boolean hasChargedArrivingWrite;
    private boolean awaitsAcknowledgements;
    private boolean wasLetPastADebt;

    public ConnectionAllowance(Accounts accounts) {
        this.accounts = accounts;
        repayment = new Repayment(accounts.clock.nanos());
    }

    /** False if the tenant has all the connections that it may. */
    public boolean tryConnect(String tenant) {
        return tryConnect(tenant, Long.MAX_VALUE);
    }

    /** @param room the most that the node can give it, whatever its quota */
    public boolean tryConnect(String tenant, long room) {
        Account account = accounts.of(tenant);
        if (account.tryConnect(room)) {
            own = account;
            writer = account;
            reader = account;
        }
        return own != null;
    }

    public void disconnect() {
        if (own != null) {
            own.disconnect();
        }
    }

    /** False while there are no quotas, so that callers can skip their sums. */
    public boolean isMetered() {
        return accounts.areKept();
    }

    /** Whether a tenant has logged in. */
    public boolean isTenants() {
        return own != null;
    }

    public long maxPartitions() {
        return own == null ? Long.MAX_VALUE : own.maxPartitions();
    }

    /**
     * Before the request is parsed. A Produce request pays for all its bytes, whether or not they come to be stored.
     *
     * @return the {@link #workDebtMillis} that this leaves
     */
    public int chargeRequest(ApiKeys key, int frameBytes, int items) {
        if (own == null) {
            return 0;
        }
        if (carriesAcknowledgements(key)) {
            wasLetPastADebt = awaitsAcknowledgements && debt(own, Quota.REQUESTS) > 0;
            awaitsAcknowledgements = false;
        }
        boolean isWrite = key == ApiKeys.PRODUCE;
        int requests = 1 + items / ITEMS_PER_REQUEST + (isWrite ? 0 : frameBytes / BYTES_PER_REQUEST);
        own.spendRequests(requests, advance.covers(Quota.REQUESTS));
        chargeRepayment(own, Quota.REQUESTS, requests);
        if (isWrite) {
            chargeArrivingWrite(frameBytes);
            hasChargedArrivingWrite = false;
        }
        return workDebtMillis(key);
    }

    /** As soon as a Produce request is let in, so that its tenant's other connections wait while it is being read. */
    public void chargeArrivingWrite(int frameBytes) {
        if (own != null && !hasChargedArrivingWrite) {
            hasChargedArrivingWrite = true;
            oweForWrite(own, frameBytes);
        }
    }

    private void oweForWrite(Account account, int bytes) {
        account.owe(Quota.BYTES_IN, bytes, advance.covers(Quota.BYTES_IN));
        chargeRepayment(account, Quota.BYTES_IN, bytes);
    }

    private void chargeRepayment(Account account, Quota rate, int amount) {
        if (advance == Advance.REQUESTS_AND_BYTES_IN) {
            account.charge(repayment, rate, amount);
        }
    }

    /** One that was given up costs what any other request of its size does, or it would keep its own retry waiting too. */
    public void refundWrite(int frameBytes) {
        if (own != null) {
            own.owe(Quota.BYTES_IN, -frameBytes);
            own.owe(Quota.REQUESTS, frameBytes / BYTES_PER_REQUEST);
        }
    }

    /** The debt of the quota that pays for such a request's work beside the event loops. Any thread may ask. */
    public int workDebtMillis(ApiKeys key) {
        return debt(own, key == ApiKeys.PRODUCE ? Quota.BYTES_IN : Quota.REQUESTS);
    }

    /** For items that a reply goes through though its request didn't list them. */
    public void chargeItems(int items) {
        if (own != null && items >= ITEMS_PER_REQUEST) {
            own.spendRequests(items / ITEMS_PER_REQUEST, false);
        }
    }

    /** For work beside the event loops. Any thread may call this. */
    public void chargeTime(long cpuNanos) {
        if (own != null) {
            own.owe(Quota.REQUESTS, cpuNanos / NANOS_PER_REQUEST);
        }
    }

    /** Batches cost their size, or a part of what they inflate to if that is more. Any thread may call this. */
    public void chargeInflation(long inflatedBytes, long sentBytes) {
        long more = inflatedBytes / FREE_COMPRESSION_RATIO - sentBytes;
        if (own != null && more > 0) {
            own.owe(Quota.BYTES_IN, more);
        }
    }

    /** Holds a batch against its topic's quota, unless a tenant's own request has been held against that already. */
    public void chargeWrite(Topic topic, int bytes) {
        if (followsTopics()) {
            Account account = accountOf(topic);
            oweForWrite(account, bytes);
            writer = toWatch(account, Quota.BYTES_IN, writer);
        }
    }

    /**
     * How many bytes of the topic a reply may gather: what leaves its tenant a second in debt. A reply's first batch may
     * exceed that, unless this is {@link #OVERDRAWN}, as it also is until {@link #fetchHoldMillis} is over.
     */
    public int readRoom(Topic topic) {
        if (fetchHold.isHolding() && fetchHoldMillis() > 0) {
            return OVERDRAWN;
        }
        int room = isMetered() ? accountOf(topic).readRoom(fetchHold) : Integer.MAX_VALUE;
        if (room == OVERDRAWN) {
            reader = toWatch(accountOf(topic), Quota.BYTES_OUT, reader);
            fetchHold.onPassedOver();
        }
        return room;
    }

    /** As soon as they are gathered, so that fetches that are under way together see each other's. */
    public void oweForRead(Topic topic, int bytes) {
        if (isMetered()) {
            Account account = accountOf(topic);
            account.owe(Quota.BYTES_OUT, bytes);
            reader = toWatch(account, Quota.BYTES_OUT, reader);
            fetchHold.onRead(bytes);
        }
    }

    /** Once they are in a reply. An operator's are on nobody's bill. Any thread may call this. */
    public void billRead(Topic topic, long bytes) {
        if (own != null || !accounts.hasLogins()) {
            accountOf(topic).countRead(bytes);
        }
    }

    /** A search inside a batch costs what reading it would, were it not compressed. Any thread may call this. */
    public void chargeSearch(Topic topic, long bytes) {
        if (isMetered()) {
            accountOf(topic).owe(Quota.BYTES_OUT, bytes);
        }
        billRead(topic, bytes);
    }

    /** The search for a repeated batch's original is a read, but it is writes that must wait for it to be paid. */
    public void chargeDuplicateSearch(Topic topic, long bytes) {
        if (isMetered()) {
            accountOf(topic).oweForWritersRead(bytes);
        }
    }

    /** One for each batch that the searches of the tenant that logged in may hold in memory. Any thread may ask. */
    public @Nullable Permits searchedBatches() {
        return own == null ? null : own.searchedBatches;
    }

    /** How long the topic's tenant must wait before it reads or searches again. Any thread may ask. */
    public int readDebtMillis(Topic topic) {
        return isMetered() ? counted(accountOf(topic).searchWaitMillis(), accountOf(topic)) : 0;
    }

    /** Whether only its requests can tell whose quotas they use, so that each topic must be given to {@link #takeOnDebt}. */
    public boolean followsTopics() {
        return own == null && isMetered();
    }

    /**
     * For a topic that a Produce or Fetch request names. True if its tenant has a debt that the request has yet to wait
     * for, because the connection is new or was last charged to another. {@link #waitMillis} or {@link #fetchHoldMillis}
     * tells of it from now on.
     */
    public boolean takeOnDebt(ApiKeys key, @Nullable Topic topic) {
        Account account = topic == null ? null : accounts.find(topic.tenant());
        if (key == ApiKeys.PRODUCE && owesMore(account, writer, Quota.BYTES_IN)) {
            writer = account;
            return true;
        }
        if (key == ApiKeys.FETCH && owesMore(account, reader, Quota.BYTES_OUT)) {
            reader = account;
            fetchHold.end();
            return true;
        }
        return false;
    }

    /** How long such a request is left unread. A debt for writing holds up only writes. */
    public int waitMillis(ApiKeys key) {
        if (accounts.areDebtsWaived() || (awaitsAcknowledgements && carriesAcknowledgements(key))) {
            return 0;
        }
        int forBytes = key == ApiKeys.PRODUCE && !advance.covers(Quota.BYTES_IN) ? debt(writer, Quota.BYTES_IN) : 0;
        int forRequests = advance.covers(Quota.REQUESTS) ? 0 : debt(own, Quota.REQUESTS);
        return Math.max(counted(forBytes, writer), counted(forRequests, own));
    }

    /**
     * For a request that settles jobs, and may come on any connection. Their locks are running, so it waits only for a deep debt. It
     * adds to the debt, which keeps further jobs from being given out.
     */
    public int settlingWaitMillis() {
        return own == null || accounts.areDebtsWaived() ? 0 : counted(own.settlingWaitMillis(), own);
    }

    private static int counted(int waitMillis, @Nullable Account account) {
        if (waitMillis > 0 && account != null) {
            account.countWait(waitMillis);
        }
        return waitMillis;
    }

    /** Lets the next request go ahead of those debts, unless its tenant has had too much in advance already. */
    public void tryAdvance(Advance wanted) {
        if (hasRoomFor(wanted, own, Quota.REQUESTS) && hasRoomFor(wanted, writer, Quota.BYTES_IN)) {
            advance = wanted;
        }
    }

    private static boolean hasRoomFor(Advance wanted, @Nullable Account account, Quota rate) {
        return account == null || !wanted.covers(rate) || account.hasRoomForAdvance(rate);
    }

    public void endAdvance() {
        advance = Advance.NONE;
    }

    /** How long a producer is to keep silent for its own advances, so that they don't pile up. */
    public int repaymentMillis() {
        int millis = repayment.millisLeft(accounts.clock.nanos());
        if (millis == 0 || accounts.areDebtsWaived()) {
            return 0;
        }
        // A quota may have been raised since.
        int wholeDebtMillis = Math.max(
                writer == null ? 0 : writer.wholeDebtMillis(Quota.BYTES_IN),
                own == null ? 0 : own.wholeDebtMillis(Quota.REQUESTS));
        return Math.min(millis, wholeDebtMillis);
    }

    private static boolean carriesAcknowledgements(ApiKeys key) {
        return key == ApiKeys.SHARE_FETCH || key == ApiKeys.SHARE_ACKNOWLEDGE;
    }

    /** A reply is about to give a worker jobs. Their locks run from then on, so no debt holds up its next request. */
    public void expectAcknowledgements() {
        awaitsAcknowledgements = true;
    }

    /** Whether a worker's latest request came in that way. It gets no more jobs, or it would never wait. */
    public boolean wasLetPastADebt() {
        return wasLetPastADebt;
    }

    /**
     * How long this connection's fetches get no messages. They are still read, since acknowledgements come in them, and
     * heartbeats behind them.
     */
    public int fetchHoldMillis() {
        return reader == null
                ? 0
                : counted(fetchHold.millisLeft(reader, debt(reader, Quota.BYTES_OUT), accounts.clock.nanos()), reader);
    }

    /** The quota for which such a request has to wait, if it has to. */
    public Quota quotaInDebt(ApiKeys key) {
        return debt(own, Quota.REQUESTS) > 0
                ? Quota.REQUESTS
                : switch (key) {
                    case PRODUCE -> Quota.BYTES_IN;
                    case FETCH, SHARE_FETCH -> Quota.BYTES_OUT;
                    default -> Quota.REQUESTS;
                };
    }

    public RecentRefusals refusals() {
        return accounts.refusals;
    }

    /** For a request that will be recorded in the audit log. */
    public int auditWaitMillis() {
        return own == null ? 0 : own.audit.waitMillis();
    }

    /** Null unless a tenant has logged in. Any thread may call it while serving one of the connection's requests. */
    public @Nullable AuditShare auditShare() {
        return own == null ? null : own.audit;
    }

    /** A tenant can reach only its own topics. */
    private Account accountOf(Topic topic) {
        return own != null ? own : accounts.of(topic.tenant());
    }

    /** Of an account that has just been charged and the one that was watched, the one to watch from now on. */
    private static Account toWatch(Account account, Quota rate, @Nullable Account watched) {
        return watched != null && owesMore(watched, account, rate) ? watched : account;
    }

    private static boolean owesMore(@Nullable Account account, @Nullable Account other, Quota rate) {
        return account != other && debt(account, rate) > debt(other, rate);
    }

    private static int debt(@Nullable Account account, Quota rate) {
        return account == null ? 0 : account.waitMillis(rate);
    }
}
