package quire;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quire.model.codec.ByteWriter;
import quire.model.codec.Coded;

class StableCodesTest {
    private static final JavaClasses QUIRE = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("quire");

    /** Constants may be added. One that is here keeps its byte. */
    @Test
    void enumsAreWrittenAsTheBytesOnRecord() {
        assertThat(QUIRE.stream()
                        .filter(type -> type.isEnum() && type.isAssignableTo(Coded.class))
                        .map(type -> type.getSimpleName()
                                + Stream.of(type.reflect().getEnumConstants())
                                        .map(constant -> " "
                                                + new ByteWriter()
                                                        .constant((Coded) constant)
                                                        .toArray()[0] + "=" + constant)
                                        .sorted()
                                        .collect(Collectors.joining())))
                .containsExactlyInAnyOrder(
                        "Code 0=OK 1=ALREADY_EXISTS 2=NOT_FOUND 3=INVALID 4=TOO_FEW_NODES 5=TIMED_OUT 6=OVER_QUOTA 7=THROTTLED",
                        "Quota 0=BYTES_IN 10=TRANSACTIONAL_IDS 1=BYTES_OUT 2=REQUESTS 3=PARTITIONS 4=GROUPS 5=CONNECTIONS 6=STORED_BYTES 7=RETENTION_MS 8=GROUP_BYTES 9=GROUP_MEMBERS",
                        "Liveness 0=LIVE 1=STOPPING 2=FENCED",
                        "NodeHealth 0=HEALTHY 1=LIMITED 2=SATURATED 3=OVERLOADED 4=FAULTY 5=SILENT",
                        "Duty 0=NORMAL 1=MAINTENANCE 2=DECOMMISSION",
                        "Lane 0=CONTROL 1=DATA 2=BULK 3=HOT 4=PROBE",
                        "NodeCondition 0=HEALTHY 10=NO_BUCKET 1=SLOW_READS 2=SLOW_WRITES 3=SLOW_ANSWERS 4=UNREADABLE_DISK 5=EXPIRED_CERTIFICATE 6=NO_FRONT_DOOR 7=STUCK_THREAD 8=BROKEN_LINKS 9=STALLED_DISK",
                        "Level 0=NONE 1=HOLES 2=INDEX_INCOMPLETE",
                        "Kind 0=IDENTITY 10=END 11=TRANSFER 12=SHELVE 13=ERASED 1=BATCH 2=COPY 3=CONTROL 4=TRUNCATE 5=INSTALL 6=CREATE 7=DROP 8=MARK 9=REWRITE",
                        "Kind 0=SURVEY 10=VOUCHER 1=VOTE 2=APPEND 3=SNAPSHOT 4=STAND 5=ANSWER 6=BUSY 7=REFUSED 8=STANDING 9=COPY",
                        "TopicWriters 0=UNKNOWN 1=NONE 2=IDEMPOTENT 3=FRAGILE",
                        "Kind 1=MESSAGES 2=MAP_RUN",
                        "JournalKind 0=QUIET 1=HOT 2=GROUPS",
                        "Fate 0=AVAILABLE 1=REJECTED 2=EXHAUSTED 3=ACCEPTED 4=DEAD_LETTERED 5=DROPPED 6=SKIPPED 7=ADMITTED",
                        "QueueResult 0=UNAVAILABLE 1=OK 2=NOT_LEADER 3=NO_QUEUE 4=NOT_LOCKED 5=NO_RENEWALS 6=TOO_MANY",
                        "Verb 0=DESCRIBE 1=DESCRIBE_WITH_AGE 2=START 3=START_AT_TIME 4=RESET 5=DROP 6=ENROL 7=REDRIVE",
                        "SqsResult 0=UNAVAILABLE 1=OK 2=NO_QUEUE 3=DENIED 4=THROTTLED 5=OVER_QUOTA 6=NO_ROOM 7=TOO_MANY_IN_FLIGHT 8=OUTDATED",
                        "QueueStage 0=STARTED 1=ENROLLED 2=RESERVED",
                        "Cause 0=INITIALISED 1=COMMITTED 2=ABORTED 3=TIMED_OUT",
                        "Ruling 0=GRANTED 1=NOT_COORDINATOR 2=BUSY 3=UNKNOWN_PRODUCER 4=FENCED 5=EPOCH_ENDED 6=INVALID_STATE 7=OVER_QUOTA 8=OVERTAKEN",
                        "DiskState 0=NEW 1=LOST 2=KEPT",
                        "Stage 0=WAITING 1=CATCHING_UP 2=OPEN");
    }

    /** A switch over an enum calls it too, so such a switch belongs in a method of its own. */
    @Test
    void nothingThatWritesBytesAsksForAnOrdinal() {
        assertThat(QUIRE.stream()
                        .flatMap(type -> type.getCodeUnits().stream())
                        .filter(code -> calls(code, StableCodesTest::writes)
                                && calls(code, call -> call.getName().equals("ordinal")))
                        .map(JavaCodeUnit::getFullName))
                .isEmpty();
    }

    private static boolean calls(JavaCodeUnit code, Predicate<JavaMethodCall> wanted) {
        return code.getMethodCallsFromSelf().stream().anyMatch(wanted);
    }

    private static boolean writes(JavaMethodCall call) {
        return (call.getTargetOwner().getSimpleName() + "." + call.getName())
                .matches("ByteWriter\\..*|ByteBuffer\\.put.*|(ByteBuf|DataOutput.*)\\.write.*");
    }
}
