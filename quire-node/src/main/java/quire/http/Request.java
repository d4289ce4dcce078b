package quire.http;

import java.util.List;
import java.util.Map;

record Request(String method, String path, Map<String, List<String>> parameters) {
    String text(String name) {
        List<String> values = parameters.get(name);
        if (values == null) {
            throw new ApiException(ApiException.BAD_REQUEST, path + " needs the parameter " + name);
        }
        return values.getFirst();
    }

    int number(String name) {
        try {
            return Integer.parseInt(text(name));
        } catch (NumberFormatException e) {
            throw new ApiException(ApiException.BAD_REQUEST, name + " must be a whole number");
        }
    }
}
