package quire;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaCall;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quire.kafka.FrontEndClock;
import quire.model.UnexpectedFailure;
import quire.model.WatchedFuture;
import quire.spi.UsesFeatures;

class LayeringTest {
    private static final JavaClasses QUIRE = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("quire");
    private static final String[] STATE_MACHINES = {
        "quire.model..",
        "quire.flow..",
        "quire.protocol..",
        "quire.partition..",
        "quire.replication..",
        "quire.controller..",
        "quire.broker..",
        "quire.spi..",
        "quire.registry..",
        "quire.feature.."
    };

    @Test
    void stateMachinesOpenNoFileOrSocketReadNoClockAndStartNoThread() {
        noClasses()
                .that()
                .resideInAnyPackage(STATE_MACHINES)
                // It only looks up its own thread's handler.
                .and()
                .doNotBelongToAnyOf(UnexpectedFailure.class)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..", "io.netty..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, java.util.concurrent.Executors.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .check(QUIRE);
    }

    /** The simulator runs them, and gives them a {@link FrontEndClock} and their threads. */
    @Test
    void whatServesWritesAndReadsUsesNoneOfTheJdksClocksTimersOrRandomNumbers() {
        DescribedPredicate<JavaAccess<?>> real = DescribedPredicate.describe(
                "is a real clock, timer or thread",
                access -> access.getName().matches("nanoTime|currentTimeMillis|delayedExecutor|commonPool|SYSTEM")
                        || (access.getName().matches("orTimeout|completeOnTimeout")
                                && !access.getTargetOwner().isEquivalentTo(FrontEndClock.class))
                        || (access instanceof JavaCall<?> call
                                && call.getName().matches("(supply|run)Async")
                                && call.getTarget().getRawParameterTypes().size() == 1));
        noClasses()
                .that()
                .resideInAnyPackage(
                        "quire.kafka.net..",
                        "quire.kafka.api.produce..",
                        "quire.kafka.api.fetch..",
                        "quire.kafka.api.query..",
                        "quire.kafka.batch..",
                        "quire.kafka.cluster..",
                        "quire.kafka.compat..",
                        "quire.kafka.quota..")
                // The first owns the real sockets and threads. The others pace a log, and draw salts.
                .and()
                .haveNameNotMatching(".*\\.(ClientPort(\\$.*)?|AsyncCall|NamelessTopics|TopicIds)")
                .should()
                .accessTargetWhere(real)
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching("java\\..*(Random|\\.Executors|ThreadPoolExecutor|ThreadMXBean|\\.Timer|\\.Clock)")
                .check(QUIRE);
    }

    @Test
    void nodesMakeOnlyFuturesThatReportBugs() {
        DescribedPredicate<JavaCall<?>> unwatched = DescribedPredicate.describe(
                "makes a plain future, or gives one a callback that isn't watched",
                call -> call.getTargetOwner().isEquivalentTo(CompletableFuture.class)
                        && (call.getName()
                                        .matches(
                                                "<init>|(completed|failed).*|a(ll|ny)Of|(supply|run)Async|.*(Either|Both).*")
                                || (call.getName().endsWith("Async")
                                        && !call.getTarget()
                                                .getRawParameterTypes()
                                                .getLast()
                                                .isEquivalentTo(Executor.class))));
        noClasses()
                .that()
                .resideOutsideOfPackages("quire.cli..", "quire.bench..")
                .and()
                .doNotBelongToAnyOf(WatchedFuture.class)
                .should()
                .callCodeUnitWhere(unwatched)
                .check(QUIRE);
    }

    /** They allocate whatever a record asks for. {@code StoredRecords} reads in bounded memory. */
    @Test
    void nodesOpenNoTenantsRecordsWithKafkasParsers() {
        DescribedPredicate<JavaCall<?>> parse = DescribedPredicate.describe(
                "parses records",
                call -> call.getTargetOwner().getPackageName().startsWith("org.apache.kafka.common.record")
                        && call.getName()
                                .matches("records|readFrom|forEach|stream|(streamingI|skipKeyValueI|spli|i)terator"));
        noClasses()
                .that()
                .resideOutsideOfPackages("quire.cli..", "quire.bench..")
                // These read only what the coordinator has written.
                .and()
                .haveNameNotMatching("quire.groups.\\w+.Shard(Batches|Log|Reader|Transactions)")
                .should()
                .callMethodWhere(parse)
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching("org.apache.kafka.clients.consumer.Kafka(Share)?Consumer")
                .check(QUIRE);
    }

    @Test
    void theCoresPackagesDependOnlyDownwards() {
        mayUseOnly("model");
        mayUseOnly("flow", "model");
        mayUseOnly("spi", "model", "flow", "partition");
        mayUseOnly("protocol", "model", "spi", "registry");
        mayUseOnly("partition", "model", "spi", "registry");
        mayUseOnly("replication", "model", "flow", "protocol");
        mayUseOnly("controller", "model", "flow", "protocol", "feature.*.protocol");
        mayUseOnly("upgrade.store", "model.codec", "storage.checkpoint");
        mayUseOnly("storage", "upgrade.store", "model", "partition", "spi", "registry");
        mayUseOnly(
                "broker",
                "model",
                "flow",
                "protocol",
                "partition",
                "replication",
                "controller",
                "storage",
                "spi",
                "feature",
                "registry");
    }

    /** A journal's committed state, in {@code partition}, is part of what the seams show. */
    @Test
    void eachFeatureSeesOnlyTheSeamsTheModelAndTheFeaturesThatItDeclares() {
        Set<JavaPackage> features = QUIRE.getPackage("quire.feature").getSubpackages();
        assertThat(features).isNotEmpty();
        for (JavaPackage feature : features) {
            Stream<String> declared = feature.tryGetAnnotationOfType(UsesFeatures.class).stream()
                    .flatMap(uses -> Stream.of(uses.value()))
                    .map(name -> "feature." + name);
            mayUseOnly(
                    "feature." + feature.getRelativeName(),
                    Stream.concat(Stream.of("spi", "model", "flow", "partition"), declared)
                            .toArray(String[]::new));
        }
        slices().matching("quire.feature.(*)..").should().beFreeOfCycles().check(QUIRE);
    }

    @Test
    void producersSeeOnlyTheSeamsAndTheModel() {
        mayUseOnly("feature.producers", "spi", "model");
    }

    @Test
    void whatIsDoneForBatchesWithoutSequencesIsBehindOneInterface() {
        noClasses()
                .that()
                .resideOutsideOfPackage("quire.kafka.api.produce.unsequenced")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("quire.kafka.api.produce.unsequenced.(?!UnsequencedWrite).*")
                .check(QUIRE);
    }

    @Test
    void onlyWhatOpensAFolderSeesTheFormatsOfEarlierReleases() {
        noClasses()
                .that()
                .resideOutsideOfPackages("quire.upgrade..", "quire.storage.logstore", "quire.node", "quire.node.disk")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("quire.upgrade..")
                .check(QUIRE);
    }

    @Test
    void theControllersPartsFormNoCycle() {
        slices().matching("quire.controller.(*)..").should().beFreeOfCycles().check(QUIRE);
    }

    @Test
    void theControllersPartsDoNotCallBackIntoIt() {
        noClasses()
                .that()
                .resideInAPackage("quire.controller.*..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("quire.controller")
                .check(QUIRE);
    }

    @Test
    void onlyTheActiveControllerKnowsWhichBalancingPolicyRuns() {
        noClasses()
                .that()
                .resideOutsideOfPackage("quire.controller.policy..")
                .and()
                .doNotHaveSimpleName("ActiveController")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("quire.controller.policy..")
                .check(QUIRE);
    }

    @Test
    void theBrokersPackagesDependOnlyDownwards() {
        brokerPartMayUseOnly("replica");
        brokerPartMayUseOnly("recovery");
        brokerPartMayUseOnly("capacity");
        brokerPartMayUseOnly("scheduling");
        brokerPartMayUseOnly("status", "replica");
        brokerPartMayUseOnly("load", "replica");
        brokerPartMayUseOnly("link", "status");
        brokerPartMayUseOnly("metadata", "link", "scheduling", "status");
        brokerPartMayUseOnly("history", "scheduling");
        brokerPartMayUseOnly("read", "history", "replica", "scheduling");
        brokerPartMayUseOnly("write", "replica", "capacity", "scheduling", "status");
        brokerPartMayUseOnly("catchup", "recovery", "replica", "link", "scheduling", "status");
        brokerPartMayUseOnly("journal", "load", "write", "catchup", "recovery", "replica", "scheduling", "status");
        slices().matching("quire.broker.(*)..").should().beFreeOfCycles().check(QUIRE);
    }

    @Test
    void onlyTheHostSeesBehindTheBrokersInterface() {
        noClasses()
                .that()
                .resideOutsideOfPackages("quire.broker.*..", "quire.node..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("quire.broker.*..")
                .check(QUIRE);
    }

    @Test
    void storagesPackagesDependOnlyDownwards() {
        storagePartMayUseOnly("runtime");
        storagePartMayUseOnly("disk");
        storagePartMayUseOnly("index", "disk", "runtime");
        storagePartMayUseOnly("log", "index", "disk", "runtime");
        storagePartMayUseOnly("replica", "log", "index", "runtime");
        storagePartMayUseOnly("reclaim", "log", "index", "disk", "runtime");
        storagePartMayUseOnly("checkpoint", "replica", "log", "index", "disk", "runtime");
        storagePartMayUseOnly("integrity", "replica", "log", "index", "disk", "runtime");
        slices().matching("quire.storage.(*)..").should().beFreeOfCycles().check(QUIRE);
        noClasses()
                .that()
                .resideInAPackage("quire.storage")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("quire.storage.*..")
                .check(QUIRE);
    }

    @Test
    void theBrokerSeesOnlyStoragesInterfaces() {
        noClasses()
                .that()
                .resideInAPackage("quire.broker..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("quire.storage.*..")
                .check(QUIRE);
    }

    @Test
    void othersSeeOfStoragesPartsOnlyTheDiskAndTheStore() {
        noClasses()
                .that()
                .resideOutsideOfPackages("quire.storage..", "quire.upgrade.store")
                .should()
                .dependOnClassesThat(resideInAPackage("quire.storage.*..")
                        .and(resideOutsideOfPackages("quire.storage.disk", "quire.storage.logstore")))
                .check(QUIRE);
    }

    @Test
    void thePartsOfGroupsFormNoCycle() {
        slices().matching("quire.groups.(*)..").should().beFreeOfCycles().check(QUIRE);
    }

    @Test
    void theLoadGeneratorKnowsNothingOfTheBroker() {
        mayUseOnly("bench", "input");
        mayUseOnly("input");
    }

    @Test
    void librariesWhoseInternalsWeUseStayBehindTheirAdapters() {
        noClasses()
                .that()
                .resideOutsideOfPackage("quire.quorum..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.apache.ratis..")
                .check(QUIRE);
        noClasses()
                .that()
                .resideOutsideOfPackage("quire.groups..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.apache.kafka.coordinator..")
                .check(QUIRE);
    }

    private static void brokerPartMayUseOnly(String part, String... lower) {
        partMayUseOnly("quire.broker.", part, lower);
    }

    private static void storagePartMayUseOnly(String part, String... lower) {
        partMayUseOnly("quire.storage.", part, lower);
    }

    private static void partMayUseOnly(String prefix, String part, String... lower) {
        String[] allowed = Stream.concat(Stream.of(part), Stream.of(lower))
                .map(name -> prefix + name + "..")
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage(allowed[0])
                .should()
                .dependOnClassesThat(resideInAPackage(prefix + "*..").and(resideOutsideOfPackages(allowed)))
                .check(QUIRE);
    }

    private static void mayUseOnly(String layer, String... lower) {
        String[] allowed = Stream.concat(Stream.of(layer), Stream.of(lower))
                .map(name -> "quire." + name + "..")
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage(allowed[0])
                .should()
                .dependOnClassesThat(resideInAPackage("quire..").and(resideOutsideOfPackages(allowed)))
                .check(QUIRE);
    }
}
