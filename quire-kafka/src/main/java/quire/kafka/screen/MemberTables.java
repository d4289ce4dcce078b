package quire.kafka.screen;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.message.ApiMessageType;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Gives a secret hash to the two tables in which Kafka's codec keeps a classic member's topics. Under {@link String#hashCode},
 * numbered or chosen names crowd them, and filling one takes cubic time. The coordinator fills them on the thread that all
 * tenants share, in steps that can't be refused or split, and offers no way to choose the hash. So the two classes of
 * entries are defined here before anything loads them, from their own bytes but for the hash.
 */
public final class MemberTables {
    private static final long SECRET = new SecureRandom().nextLong();
    private static final MethodTypeDesc RETURNS_INT = MethodTypeDesc.of(CD_int);

    private static final boolean ARE_REHASHED = rehash("ConsumerProtocolSubscription$TopicPartition")
            && rehash("ConsumerProtocolAssignment$TopicPartition");

    private MemberTables() {}

    /** The first call does it. False if this process had used those classes before, which a node never has. */
    public static boolean rehash() {
        return ARE_REHASHED;
    }

    /** Called by the entries. */
    public static int hash(@Nullable String topic) {
        long hash = SECRET;
        for (int i = 0; topic != null && i < topic.length(); i++) {
            hash = HashCommon.murmurHash3(hash + topic.charAt(i));
        }
        return (int) hash;
    }

    /** Added to the hash of an entry that is parsed, so that repeats spread too. Nothing looks those up by name. */
    public static int salt() {
        return ThreadLocalRandom.current().nextInt();
    }

    private static boolean rehash(String entry) {
        try (InputStream in = ApiMessageType.class.getResourceAsStream(entry + ".class")) {
            ClassModel original =
                    ClassFile.of().parse(Objects.requireNonNull(in).readAllBytes());
            MethodHandles.privateLookupIn(ApiMessageType.class, MethodHandles.lookup())
                    .defineClass(withSecretHash(original));
            return true;
        } catch (IOException | IllegalAccessException e) {
            throw new IllegalStateException("the codec has changed where it keeps " + entry, e);
        } catch (LinkageError e) {
            LoggerFactory.getLogger(MemberTables.class).warn("Members with crowded names will be refused upgrades", e);
            return false;
        }
    }

    private static byte[] withSecretHash(ClassModel entry) {
        ClassDesc self = entry.thisClass().asSymbol();
        ClassDesc tables = ClassDesc.of(MemberTables.class.getName());
        var saltWhenParsed = ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString(INIT_NAME)
                        && method.methodTypeSymbol().parameterCount() > 0,
                new CodeTransform() {
                    @Override
                    public void atStart(CodeBuilder code) {
                        code.aload(0).invokestatic(tables, "salt", RETURNS_INT).putfield(self, "salt", CD_int);
                    }

                    @Override
                    public void accept(CodeBuilder code, CodeElement original) {
                        code.with(original);
                    }
                });
        var dropHash = ClassTransform.dropping(part ->
                part instanceof MethodModel method && method.methodName().equalsString("hashCode"));
        var addHash = ClassTransform.endHandler(built -> built.withField("salt", CD_int, ClassFile.ACC_PRIVATE)
                .withMethodBody(
                        "hashCode",
                        RETURNS_INT,
                        ClassFile.ACC_PUBLIC,
                        code -> code.aload(0)
                                .getfield(self, "topic", CD_String)
                                .invokestatic(tables, "hash", MethodTypeDesc.of(CD_int, CD_String))
                                .aload(0)
                                .getfield(self, "salt", CD_int)
                                .iadd()
                                .ireturn()));
        return ClassFile.of()
                .transformClass(entry, saltWhenParsed.andThen(dropHash).andThen(addHash));
    }
}
