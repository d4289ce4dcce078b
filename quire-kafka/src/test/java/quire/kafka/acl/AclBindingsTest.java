package quire.kafka.acl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.CreateAclsRequestData.AclCreation;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.model.metadata.Login;

class AclBindingsTest {
    @ParameterizedTest
    @CsvSource({"secret*, LITERAL", "secret.*, PREFIXED", "*, PREFIXED", "'secret ', LITERAL"})
    void aDenialOfANameThatOnlyAGroupCanHaveIsRefusedForTopics(String name, PatternType pattern) {
        AclBindings bindings = AclBindings.of(new Login("acme", "", true));
        var denial = new AclCreation()
                .setResourceName(name)
                .setResourcePatternType(pattern.code())
                .setPrincipal("User:*")
                .setHost("*")
                .setOperation(AclOperation.ALL.code())
                .setPermissionType(AclPermissionType.DENY.code());

        assertThatThrownBy(() -> bindings.aclOf(denial.setResourceType(ResourceType.TOPIC.code())))
                .hasMessageContaining("stands only alone");
        assertThat(bindings.aclOf(denial.setResourceType(ResourceType.GROUP.code()))
                        .name())
                .isEqualTo(name);
    }
}
