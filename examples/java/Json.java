import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads and writes JSON, for which the JDK has no library. In an application, use Jackson or Gson instead. */
final class Json {
    private final String text;
    private int index;

    private Json(String text) {
        this.text = text;
    }

    /** Encodes a Map, List, String, Number or Boolean. */
    static String encodeValue(Object value) {
        if (value instanceof Map<?, ?> members) {
            return members.entrySet().stream()
                    .map(member -> encodeValue(member.getKey()) + ":" + encodeValue(member.getValue()))
                    .collect(Collectors.joining(",", "{", "}"));
        }
        if (value instanceof List<?> elements) {
            return elements.stream().map(Json::encodeValue).collect(Collectors.joining(",", "[", "]"));
        }
        if (value instanceof String string) {
            return string.chars()
                    .mapToObj(c -> c < ' ' || c == '"' || c == '\\' ? "\\u%04x".formatted(c) : String.valueOf((char) c))
                    .collect(Collectors.joining("", "\"", "\""));
        }
        return value.toString();
    }

    /** Decodes a reply of Tidemark, which is a valid object without nulls, and with white space only at its end. */
    static Map<?, ?> decodeObject(String text) {
        return (Map<?, ?>) new Json(text).readValue();
    }

    private Object readValue() {
        if (skipCharacter('{')) {
            Map<Object, Object> members = new LinkedHashMap<>();
            while (!skipCharacter('}')) {
                Object name = readValue();
                skipCharacter(':');
                members.put(name, readValue());
                skipCharacter(',');
            }
            return members;
        }
        if (skipCharacter('[')) {
            List<Object> elements = new ArrayList<>();
            while (!skipCharacter(']')) {
                elements.add(readValue());
                skipCharacter(',');
            }
            return elements;
        }
        return skipCharacter('"') ? readString() : readLiteral();
    }

    private String readString() {
        StringBuilder string = new StringBuilder();
        while (!skipCharacter('"')) {
            if (!skipCharacter('\\')) {
                string.append(text.charAt(index++));
            } else if (skipCharacter('u')) {
                string.append((char) Integer.parseInt(text, index, index + 4, 16));
                index += 4;
            } else {
                string.append("\"\\/\b\f\n\r\t".charAt("\"\\/bfnrt".indexOf(text.charAt(index++))));
            }
        }
        return string.toString();
    }

    private Object readLiteral() {
        int start = index;
        while (",]}".indexOf(text.charAt(index)) < 0) {
            index++;
        }
        String literal = text.substring(start, index);
        return literal.equals("true") || literal.equals("false") ? Boolean.valueOf(literal) : new BigDecimal(literal);
    }

    private boolean skipCharacter(char expected) {
        boolean isNext = text.charAt(index) == expected;
        if (isNext) {
            index++;
        }
        return isNext;
    }
}
